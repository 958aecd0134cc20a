# A filter with a subquery in a branch stayed above a join

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `c JOIN s ON s.region = c.region WHERE s.id = 3 OR s.id = (SELECT max(id) - 1 ..)` made every pair first, and did not finish.
- **Cause:** the guarded join stood above the join, and the filter above both.
- **Fix:** over a join, a scalar subquery that reads no row and only reads tables is tried once, and its value and error are joined as a table of one row.
- **Cost:** it runs even if no row reaches its branch.
- **Since fixed:** [outer joins, `IN` and several such subqueries](guarded_list_stays_above_join.md).
- **Test:** `tests/faults/fixed/guarded_filter_stays_above_join.py` and `tests/clients/test_differential_branches.py`.
