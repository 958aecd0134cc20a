# A subquery reordered the rows of RETURNING

- **Found by** a model that tested clients and connectors.
- **Showed:** clients that pair returned ids with their objects by position got the wrong ids.
- **Cause:** such a subquery becomes a join over the written rows.
- **Fix:** the rows are numbered before the join and sorted after it, which costs such statements a sort.
- **Test:** `tests/faults/fixed/returning_subquery_reorders_rows.py`.
