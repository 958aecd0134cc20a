# An insert with one call in a subquery went row by row

- **Found by** a model that tested the fixes to functions.
- **Showed:** 2,000 rows took 1.46 s, and 0.03 s on 0.6.0.
- **Cause:** a late subquery counted as a volatile call even after it had run.
- **Fix:** inserts and updates go on in batches once all such subqueries have their values.
- **Cost:** none.
- **Test:** `insert_with_one_call_goes_row_by_row.py`.
