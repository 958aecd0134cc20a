# `CREATE TABLE AS` dropped a domain that rejects NULL

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** after an outer join, the new column had the base type.
- **Cause:** the domain was dropped on purpose, since every write of a whole row tested it, a restore's too.
- **Fix:** it is kept. A domain does not test a restored row, a NULL that a write leaves as it was, or one that a plain `INSERT .. SELECT` copies from a column of that
  domain. Unlike PostgreSQL's, an `INSERT` still rejects a NULL that its own outer join makes.
- **Cost:** none. The old row is looked at only once a test has failed.
- **Test:** `tests/faults/fixed/create_table_as_drops_domain_that_rejects_null.py`, `tests/clients/test_differential_conversions.py` and `tests/clients/test_restore.py`.
