# asyncpg could not read `pg_index`

- **Found by** a model that ran SQLAlchemy's reflection over asyncpg.
- **Showed:** any query that returned an `int2vector` failed in the driver.
- **Cause:** `pg_type` gave that type no element, by which asyncpg picks its decoder.
- **Fix:** it has PostgreSQL's element, category and binary form, which counts from 0.
- **Test:** `tests/faults/fixed/asyncpg_cannot_read_index_catalog.py`. `tests/clients/test_asyncpg.py` reads every catalog and every built-in type.
