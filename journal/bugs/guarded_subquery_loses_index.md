# A guard kept a subquery from giving a key

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `id BETWEEN 5 AND (SELECT ..)` and `id = 7 OR id = (SELECT ..)` scanned the table.
- **Cause:** the guard reads the row, so the subquery had to wait for it.
- **Fix:** a series of lookups drops the guard of a subquery that reads no row. An error there leaves the query to the engine, which keeps the guard.
- **Test:** `tests/faults/fixed/guarded_subquery_loses_index.py`.
