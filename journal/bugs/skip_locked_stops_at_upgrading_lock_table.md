# SKIP LOCKED found no free row beside a waiting lock that had gone first

- **Found by** a model that tested the fix in [skip_locked_stops_at_waiting_lock_table](skip_locked_stops_at_waiting_lock_table.md). 0.2.0 has it too.
- **Showed:** as there, if the lock's own transaction had a row in that tablet and had had to wait there.
- **Cause:** a request passed table locks by claiming the earliest arrival. An upgrade, or a lock that was let past, has a place ahead of every arrival.
- **Fix:** such a request waits for holders alone, as one does that the search for deadlocks has let past.
- **Cost:** while a table lock waits, it also passes those that wait to upgrade its row.
- **Tests:** `tests/faults/fixed/skip_locked_stops_at_upgrading_lock_table.py`, and `a_request_that_passes_gets_a_free_row_wherever_a_wider_one_waits` in `lease/tests/stories.rs`.
