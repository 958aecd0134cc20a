# `pg_typeof` of a variable gave a column's domain

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** under `use_variable`, it named the domain of the column that the variable hides. No release had this.
- **Cause:** the name was looked up only among the tables' columns.
- **Fix:** it is not, if a variable wins.
- **Cost:** none.
- **Test:** `typeof_variable_gives_columns_domain.py`.
