# `DO NOTHING` kept the row that it skipped

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** `SKIP LOCKED` found no job, and two transactions that wrote nothing deadlocked.
- **Cause:** it leases a key to wait for its writer, and an owner could end only all leases of a transaction.
- **Fix:** a new request, `GiveUp`, ends those that the statement took for the rows that it skipped.
- **Cost:** a round, in a transaction. It still waits for a row that is only locked: `tests/faults/open/do_nothing_waits_for_locked_row.py`.
- **Test:** `tests/faults/fixed/do_nothing_locks_the_row_that_it_skips.py`, and `savepoints.story`.
