# `MERGE` gave a missing source a row

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `RETURNING to_jsonb(s)` had a row of NULLs where there was no source row.
- **Cause:** its outer join had no witness column.
- **Fix:** it has one.
- **Cost:** None.
- **Test:** `tests/faults/fixed/merge_gives_missing_source_a_row.py`.
