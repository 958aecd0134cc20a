# A view's reader deadlocked with the migration that waited for it

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** a migration dropped a view and waited for a table's writer, which then wrote from the view. The migration got `40P01`.
- **Cause:** a query takes no lease on its view, so the change got that first, and nobody could pass it.
- **Fix:** a view has two keys. A change takes the second only before it reads rows or commits. A write that deadlocks on the first, and a commit, share just the second.
- **Rejected:** passing any change that waits. It may have looked for the rows to correct already. Such a write now gets `40001`, and the migration goes on.
- **Cost:** a second key in the request of a write from a view, and one more round for a change to a view.
- **Test:** `tests/faults/fixed/view_reader_deadlocks_migration.py`, and `table_locks.story`.
