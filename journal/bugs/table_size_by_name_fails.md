# A table's size could not be asked by name

- **Showed:** `pg_total_relation_size('orders')` failed with `22P02`, where the manual promises NULL.
- **Cause:** these functions took an `oid`, and PostgreSQL's take a `regclass`.
- **Fix:** they take a name or a number, and fail with `42P01` for a name that nothing has. `pg_indexes_size` and a fork's name work too.
- **Test:** `tests/clients/test_differential_catalogs.py`.
