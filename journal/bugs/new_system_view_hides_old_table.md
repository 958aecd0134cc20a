# A new system view hid an old table

- **Found by** a model that tested upgrades.
- **Showed:** after an upgrade from 0.3.0, a table called `pg_locks` read as empty.
- **Cause:** `pg_catalog` is searched first, and the catalog does not say which release made a table.
- **Fix:** where a user's relation has the name of a system table that came with 0.4.0, the bare name fails with `42P09`, which names both.
- **Cost:** PostgreSQL would choose its own. A program must name the schema.
- **Test:** `tests/faults/long/new_system_view_hides_old_table.py`, which needs 0.3.0, and `catalog_first.slt`.
