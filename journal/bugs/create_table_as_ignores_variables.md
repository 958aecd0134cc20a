# `CREATE TABLE AS` did not see a function's variables

- **Found by** a model that tested functions and triggers.
- **Showed:** `42703`, or silently a column of the same name.
- **Cause:** only data statements were searched for variables.
- **Fix:** its query is too. It can have no parameters, so the binder gets their values as constants.
- **Cost:** None.
- **Test:** `tests/faults/fixed/create_table_as_ignores_variables.py`, `tests/clients/routine_scripts.txt`.
