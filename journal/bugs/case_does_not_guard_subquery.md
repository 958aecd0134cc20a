# case_does_not_guard_subquery

**Found by** a model that tested clients and connectors.

**How it showed.** `CASE WHEN n > 1 THEN (SELECT .. / n)` failed with 22012 for a row that did not reach the branch.

**Cause.** A subquery is a step beneath the whole expression, run for every row.

**Fix.** As under FILTER, the steps of a branch of CASE or COALESCE read NULL for a row that does not reach it. This does not cover a subquery that fails without reading the row, or one behind a volatile condition, in a window's argument or in an outer join's condition.

**Test.** `tests/sql/guards.slt`.
