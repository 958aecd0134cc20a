# A trigger hid a migration from a leased write

- **Found by** a model that tested 0.6.0.
- **Showed:** an update was saved by its old plan, and a new unique index missed its row.
- **Cause:** the trigger's read, planned afresh, replaced the layout that the commit names.
- **Fix:** after each call, the scope compares the written tables' versions with the catalog that the call has used. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/trigger_hides_migration_from_leased_write.py`.
