# A locking subquery that stopped early had a snapshot of its own

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** a `DELETE` guarded by `NOT EXISTS (.. FOR SHARE)` through an index removed a new order, and left its line.
- **Cause:** every locking lookup was taken to lease outright, so the statement shared no snapshot, and its next grant brought a newer row.
- **Fix:** only a lock of one row by its key counts as that.
- **Cost:** a statement with two locks, of which the first names several rows, takes a snapshot and leases only the rows that it finds.
- **Test:** `tests/faults/fixed/locking_guard_sees_half_a_transaction.py`.
