# `ROLLBACK TO` forgot an earlier table lock

- **Found by** a model that tested locks.
- **Showed:** after a rollback to a later savepoint, a reader from before the `LOCK TABLE` overwrote a converted price.
- **Cause:** the lock counted as still held only if one range covered the table, and each tablet has its own.
- **Fix:** the ranges are joined first.
- **Cost:** None.
- **Test:** `tests/faults/fixed/rollback_to_forgets_earlier_table_lock.py`.
