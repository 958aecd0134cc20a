# asyncpg could not read an array of rows

- **Found by** a model that tested clients and catalogs.
- **Showed:** it gave up on resolving `record[]`.
- **Cause:** `pg_type` lacked pseudo-types and the row types of tables and views.
- **Fix:** it lists them, with their arrays.
- **Cost:** two more rows there for each table and view.
- **Test:** `tests/faults/fixed/asyncpg_cannot_read_arrays_of_rows.py`, and `tests/clients/test_differential_types.py`.
