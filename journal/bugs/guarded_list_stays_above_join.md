# A filter with a list in a branch stayed above a join

- **Found by** a model that tested the fix for [guarded_filter_stays_above_join](guarded_filter_stays_above_join.md).
- **Showed:** `c JOIN s ON s.region = c.region WHERE s.id = 3 OR s.id IN (SELECT max(id) - 1 ..)` made every pair first, and did not finish.
- **Cause:** the list was a guarded join. Even as a plain one it stood above the join, and the filter above both.
- **Fix:** it [becomes a plain join](list_behind_or_exhausts_gateway.md), which moves down to the table that its condition tests (`query/src/optimize/lower.rs`).
  That also serves several subqueries in one condition, and the kept side of an outer join.
- **Cost:** the list is looked up for all of that table's rows, however few are joined.
- **What is left:** the filter stays above the join if its subquery stays guarded, is a correlated scalar, or compares by anything but equality.
- **Test:** `tests/faults/fixed/guarded_list_stays_above_join.py` and `tests/clients/test_differential_branches.py`.
