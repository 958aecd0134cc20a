# A view over a function's rows showed another column after renames

- **Found by** a model that tested functions and triggers.
- **Showed:** it failed with `42703`, and then showed the column that took the old name.
- **Cause:** the view took the row's fields by their present names.
- **Fix:** the view gets aliases for renamed columns, and any other edit that would change the columns that it uses fails: see [stored
  calls](../stored-calls.md).
- **Cost:** none.
- **Test:** `view_over_function_shows_other_column.py` and `column_rename_is_refused_for_view_over_function.py`.
