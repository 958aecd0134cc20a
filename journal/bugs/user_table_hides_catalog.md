# A user's table hid the catalog's

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** with a table named `pg_class`, `SELECT .. FROM pg_class` read it.
- **Cause:** `public` was searched first.
- **Fix:** a bare name is the catalog's, also in writes, definitions and `regclass`. A stored view already names such a table with its schema, and one of 0.1.0 is resolved by the old rule.
- **Cost:** programs must call such a table `public.pg_class`.
- **Test:** `tests/faults/fixed/user_table_hides_catalog.py`, `catalog_first.slt` and `tests/faults/long/older_rules_in_every_place.py`.
