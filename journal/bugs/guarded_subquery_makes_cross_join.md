# A subquery in a join's condition made it a cross join

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `JOIN p ON p.id = coalesce(u.plan, (SELECT ..))` compared every pair of rows, and did not finish.
- **Cause:** the guarded join stood above the join, and the condition above both.
- **Fix:** it moves to the side that has what it reads (`optimize/sink.rs`), without its guard if that reads the other side. The join order leaves a scalar subquery beside its table.
- **Test:** `tests/faults/fixed/guarded_subquery_makes_cross_join.py` and `tests/clients/test_differential_branches.py`.
