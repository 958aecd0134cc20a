# A REPEATABLE READ write passed `LOCK TABLE`

- **Found by** a model that tested the fix in [second_write_in_with_passes_lock_table](second_write_in_with_passes_lock_table.md), which brought it in.
- **Showed:** a statement with a write in `WITH` waited behind a migration, and committed an old price.
- **Cause:** it started again on the same snapshot, and its reads were dated by that second start.
- **Fix:** at that level a statement that has written fails with `40001`.
- **What was left:** [one that had not written yet](repeatable_read_insert_passes_lock_table.md).
- **Test:** `tests/faults/fixed/repeatable_read_write_passes_lock_table.py`.
