# A guard made the subquery around it run for each row

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `(SELECT .. WHERE u.owner = t.id OR u.n > (SELECT avg(n) ..) ORDER BY .. LIMIT 1)` was over 100 times slower.
- **Cause:** the guard of the inner subquery read the outermost row, so the conditions could not be lifted into a join.
- **Fix:** lifting drops such a guard.
- **Test:** `tests/faults/fixed/nested_guard_runs_for_each_row.py`.
