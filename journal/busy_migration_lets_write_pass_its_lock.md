# A write passes the lock of a busy migration (open)

- **Found by** a model that tested the fix in [copier_deadlocks_with_migration](copier_deadlocks_with_migration.md).
- **Showed:** a copy saved the old row while the holder of its source's lock ran small, uncontended writes.
- **Cause:** `await_held_up` takes any lease request in flight for a wait, so one short request after another looks like one long one.
- **A fix, not yet tried:** pass only if the holder waits for this very transaction.
- **Test:** `tests/faults/open/busy_migration_lets_write_pass_its_lock.py`.
