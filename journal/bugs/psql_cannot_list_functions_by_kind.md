# psql could not list functions by kind or argument

- **Found by** a model that tested clients and catalogs.
- **Showed:** `\dft` and `\df name type` failed.
- **Cause:** `pg_type` lacked pseudo-types and the row types of tables and views.
- **Fix:** it lists them, with their arrays. `regtype` knows them too, and `proargtypes` takes a subscript. It stays text, since views of 0.6.0 may read it so.
- **Cost:** two more rows there for each table and view.
- **Test:** `tests/faults/fixed/psql_cannot_list_functions_by_kind.py`, and `tests/clients/test_differential_types.py`.
