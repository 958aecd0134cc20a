# A loop over no rows kept its variable

- **Found by** the generated routines, on a fresh seed.
- **How it showed.** After a PL/pgSQL `FOR` over a query without rows, its variable had its earlier value. PostgreSQL fills it with NULLs.
- **Cause.** Targets were assigned only for a row.
- **Fix.** They get a row of NULLs, as for `SELECT INTO`.
- **Test.** `empty_loop_keeps_its_variable.py`.
