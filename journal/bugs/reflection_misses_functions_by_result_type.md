# Reflection missed functions by their result types

- **Found by** a model that tested clients and catalogs.
- **Showed:** JDBC's join of `pg_proc` to `pg_type` lost triggers, and routines with outputs or rows.
- **Cause:** `pg_type` lacked pseudo-types and the row types of tables and views.
- **Fix:** it lists them, with their arrays.
- **Cost:** two more rows there for each table and view.
- **Test:** `tests/faults/fixed/reflection_misses_functions_by_result_type.py`, and `tests/clients/test_differential_types.py`.
