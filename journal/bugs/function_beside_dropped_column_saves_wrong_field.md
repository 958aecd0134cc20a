# A dropped column shifted a row variable's fields

- **Found by** a model that tested functions and triggers.
- **Showed:** a function waited behind `DROP COLUMN`, and a deposit of 10 on 100 saved 5,010.
- **Cause:** its query was planned again, and the shorter row was assigned by position to the old type.
- **Fix:** [a row type that has changed is never used by position](../row-variables.md).
- **Cost:** Such a call starts again, or fails with `40001`.
- **Test:** `tests/faults/fixed/function_beside_dropped_column_saves_wrong_field.py`.
