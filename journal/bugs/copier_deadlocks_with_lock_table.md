# A second copy deadlocked with LOCK TABLE

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** `40P01` for a transaction that wrote from a source twice, with `LOCK TABLE source, target` in between. Under an explicit lease in the target,
  one such write waited until that lease ended.
- **Cause:** a write waits for a lock on its source, but the lock does not wait for those who have read there. And no search for deadlocks follows an
  explicit lease to its connection.
- **Fix:** a transaction notes when it first read each table, and passes a lock with a later token. A connection with an explicit lease also stops waiting
  once the lock's holder has been seen to wait four times in a row. Either reads the rows from before the lock.
- **Cost:** the second rule does not know what the holder waits for, so it may also pass a lock where PostgreSQL would wait.
- **Test:** `table_locks.story`, and `tests/faults/fixed/copier_deadlocks_with_lock_table.py`.
