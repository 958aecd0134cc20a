# `ROLLBACK TO` forgot the table lock of a lease's holder

- **Found by** a model that tested the fix in [rollback_to_forgets_earlier_table_lock](rollback_to_forgets_earlier_table_lock.md).
- **Showed:** an earlier reader undid the locker's update, and a serial number repeated.
- **Cause:** the lock counted as still held only if its ranges covered the table, and they leave out the connection's explicit leases.
- **Fix:** the lock is recorded as a step that a savepoint can take back, and is no longer inferred from ranges.
- **Cost:** none.
- **Test:** `tests/faults/fixed/rollback_to_forgets_table_lock_of_lease_holder.py`.
