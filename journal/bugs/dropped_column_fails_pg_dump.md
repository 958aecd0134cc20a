# A dropped column failed `pg_dump`

- **Found by** a model that tested `pg_dump`.
- **Showed:** "invalid column numbering in table".
- **Cause:** `pg_attribute` left dropped columns out.
- **Fix:** it lists them with `attisdropped`, as PostgreSQL does.
- **Cost:** queries of `pg_attribute` need that filter.
- **Test:** `tests/faults/fixed/dropped_column_fails_pg_dump.py`.
