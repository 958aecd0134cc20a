# `CREATE TABLE AS` refused a temporary domain

- **Found by** a model that tested the fix which made `CREATE TABLE AS` keep domains.
- **Showed:** `42P16` for a query that 0.4.0 took.
- **Cause:** the lasting table was given the domain.
- **Fix:** it gets the base type. PostgreSQL drops such a column when the session ends.
- **Cost:** None.
- **Test:** `tests/faults/fixed/create_table_as_refuses_temporary_domain.py`.
