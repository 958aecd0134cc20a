# A REPEATABLE READ insert passed `LOCK TABLE`

- **Found by** a model that tested the fix in [repeatable_read_write_passes_lock_table](repeatable_read_write_passes_lock_table.md).
- **Showed:** an insert waited behind a migration, started again on its old snapshot, and committed an old price.
- **Cause:** a read was dated by its statement's start, and not by its snapshot. A read of a table that the transaction had leased, or that the statement wrote, was not noted at all.
- **Fix:** at that level all these reads count as of the snapshot, so the commit fails with `40001`. A first statement takes a new snapshot instead, and keeps its leases.
- **Rejected:** failing every such statement that has met a lock. A weaker lock, or one under which nothing changed, would then fail writes that PostgreSQL commits.
- **Cost:** `40001` also where the migration changed other rows than those read. PostgreSQL commits the old price.
- **Test:** `tests/faults/fixed/repeatable_read_insert_passes_lock_table.py`, and `table_locks.story`.
