# A write from a table deadlocked with a migration

- **Found by** a model that tested the fixes to table locks.
- **Showed:** `40P01` for a worker that read `source` during an `ALTER`, updated `target`, and then wrote from `source`, while the migration updated `target`.
- **Cause:** PostgreSQL stops that worker at its read, with nothing in hand. Here reads pass, so it waited only at its write, holding a row.
- **Fix:** a transaction that has read the table goes on once the lock's holder waits for it
  ([busy_migration_lets_write_pass_its_lock](busy_migration_lets_write_pass_its_lock.md)).
- **Cost:** it then copies the rows from before the migration.
- **Test:** `tests/faults/fixed/copier_deadlocks_with_migration.py`.
