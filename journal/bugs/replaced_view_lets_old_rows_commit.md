# Rows from a replaced view committed after its migration

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** an offer kept the old price, though the migration had corrected all that it saw.
- **Cause:** views were checked only while a statement ran.
- **Fix:** a write shares a lease on its views until its transaction ends, and a change to a view waits for those. A transaction that has only queried a view takes that
  lease if it commits rows, and fails with `40001` if the view has changed, or is changing.
- **Rejected:** a check at the commit alone. The rows could still commit while the migration is open.
- **Cost:** a round for each write through a view, and the catalog's tablet takes part in its commit.
- **Test:** `tests/faults/fixed/replaced_view_lets_old_rows_commit.py`, and `table_locks.story`.
