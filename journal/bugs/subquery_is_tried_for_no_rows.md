# A subquery in a branch ran for no rows

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `coalesce(v, (SELECT max(n) FROM endless))` hung a query that found no row.
- **Cause:** beside a recursion, the subquery was tried before its query.
- **Fix:** [it runs on demand](subquery_fails_before_its_branch.md).
- **Test:** `tests/faults/fixed/subquery_is_tried_for_no_rows.py`.
