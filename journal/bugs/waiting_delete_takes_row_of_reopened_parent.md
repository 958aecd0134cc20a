# A waiting `DELETE` took the row of a reopened parent

- **Found by** a model that tested locking reads.
- **Showed:** a purge of closed projects deleted a task that had been moved into a reopened one.
- **Cause:** `IN` and `EXISTS` were asked about the new row at the old snapshot. So were their negations.
- **Fix:** if the values that such a subquery reads have changed, it is also asked at a new snapshot. If the answers differ, the statement starts again. A scalar subquery
  keeps its snapshot, as in PostgreSQL.
- **Cost:** one more query for such a row. A statement that cannot start again fails with `40001`.
- **Test:** `tests/faults/fixed/waiting_delete_takes_row_of_reopened_parent.py`, and `rechecks.story`.
