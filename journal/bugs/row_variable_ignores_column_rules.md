# Variables lost their column's precision and domain

- **Found by** a model that tested functions and triggers.
- **Showed:** a `%TYPE` variable or a field of `NEW` did not round to `timestamp(0)`, and a field skipped its domain.
- **Cause:** only the column's base type was kept.
- **Fix:** a row variable knows its table, and each assignment applies the column's rules. A whole row of the table's very type is taken as it is, and so are a row's NULLs.
- **Cost:** One cached expression for each such assignment.
- **Test:** `tests/faults/fixed/row_variable_ignores_column_rules.py`.
