# A set-returning function undid `ORDER BY`

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** `SELECT id, generate_series(1, 3) FROM t ORDER BY id LIMIT 4` gave the first item of four rows.
- **Cause:** a series of lookups could run a set that reads no column first, as the outer loop.
- **Fix:** a set waits for whatever makes its input's rows.
- **Test:** `tests/faults/fixed/set_function_undoes_order_by.py`.
