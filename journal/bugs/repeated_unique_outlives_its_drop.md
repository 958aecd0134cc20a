# A repeated key outlived its drop

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `email text UNIQUE, UNIQUE (email)` made two constraints.
- **Cause:** nothing looked for an equal one.
- **Fix:** `CREATE TABLE` merges them, except in a restore.
- **Cost:** None.
- **Test:** `tests/faults/fixed/repeated_unique_outlives_its_drop.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
