# Nested stable functions spun beside a migration

- **Found by** a model that tested 0.6.0.
- **Showed:** a query of eight levels ran until its timeout.
- **Cause:** each level tried ten times, at the snapshot of the outermost.
- **Fix:** such an error goes straight to the statement that has the snapshot. And once any inner statement has had all its tries, only the outermost tries again. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/nested_stable_function_hangs_beside_migration.py`.
