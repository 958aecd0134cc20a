# A refresh needed `USAGE` on the schemas that it reads

- **Found by** the generated test of definitions.
- **Showed:** `REFRESH MATERIALIZED VIEW` failed with `42501`.
- **Cause:** its stored query was checked like a written one.
- **Fix:** it needs only the rights to the tables. A new view now needs `USAGE` also for its owner's own tables.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_owners.py`.
