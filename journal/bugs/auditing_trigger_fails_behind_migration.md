# An auditing trigger failed its insert behind a migration

- **Found by** a model that tested 0.6.0.
- **Showed:** at READ COMMITTED, the insert got `40001` and its block was lost.
- **Cause:** the trigger had written, and a statement with code kept no savepoint to go back to.
- **Fix:** the scope keeps one. See [the rule](../statement-scope.md).
- **Cost:** The transaction keeps its earlier writes in memory, as after any savepoint.
- **Test:** `tests/faults/fixed/auditing_trigger_fails_behind_migration.py`.
