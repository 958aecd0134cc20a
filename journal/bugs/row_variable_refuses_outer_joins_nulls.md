# A row variable refused an outer join's NULLs

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** `23502` for a field of a `NOT NULL` domain. No release had this.
- **Cause:** a query's columns do not show that they have the domain already.
- **Fix:** a whole row's NULLs are not tested.
- **Cost:** PostgreSQL refuses one that is not of the domain yet.
- **Test:** `tests/faults/fixed/row_variable_refuses_outer_joins_nulls.py`.
