# Three differences around sequences and names

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a table's sequence could get another owner than the table. `nextval(oid)` failed with `42P01`. `to_regclass` gave NULL for `information_schema.tables`.
- **Cause:** only `OWNED BY` compared the owners, a number was looked up as a name, and those tables had no numbers.
- **Fix:** `OWNER TO` refuses with `0A000`, except in a restore or to mend the difference. A number finds its sequence, and those tables have numbers.
- **Cost:** none. `pg_class` still does not list `information_schema`.
- **Test:** `tests/clients/test_differential_conversions.py`.
