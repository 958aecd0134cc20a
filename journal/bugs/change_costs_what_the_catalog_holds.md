# A change to one table cost what the whole catalog held

- **Showed:** with 5,000 tables, one `CREATE TABLE` sent 13 MB between eight nodes, and other tables' updates waited up to half a second.
- **Cause:** after each change every node read all definitions again, and the keepers of spare copies did so twice.
- **Fix:** nodes read only what has changed: see [the catalog's format 4](../catalog-format.md).
- **Test:** `change_costs_what_the_catalog_holds.py`.
