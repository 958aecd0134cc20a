# `ADD COLUMN IF NOT EXISTS` locked everyone out of a table

- **Found by** a check of clients' records under load. The fix in [alter_judges_rows_between_its_changes](alter_judges_rows_between_its_changes.md) brought it in, and no release has it.
- **Showed:** if the column existed, every later statement on the table failed with `40001`.
- **Cause:** the tablets got a new version, and a skipped change never gave it to the catalog.
- **Fix:** the catalog gets it before any change.
- **Test:** `tests/faults/fixed/add_column_if_not_exists_locks_table_out.py`.
