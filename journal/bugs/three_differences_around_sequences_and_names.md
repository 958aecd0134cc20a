# Three differences around sequences and names

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a table's sequence could get another owner than the table. `nextval(oid)` failed with `42P01`. `to_regclass` gave NULL for `information_schema.tables`.
- **Cause:** only `OWNED BY` compared the owners, a number was looked up as a name, and those tables had no numbers.
- **Fix:** a number finds its sequence, and those tables have numbers.
- **Undone:** `OWNER TO` refused with `0A000`, but 0.4.0 allows it, and two tests of restores do so. The manual lists it as a difference.
- **Cost:** none. `pg_class` still does not list `information_schema`.
- **Test:** `tests/clients/test_differential_conversions.py`.
