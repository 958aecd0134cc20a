# case_guards_window_input

**Found by** a model that tested the fixes to queries.

**How it showed.** `CASE WHEN g = 1 THEN sum((SELECT ..)) OVER () END` summed only the rows that took that branch.

**Cause.** The fix for [case_does_not_guard_subquery](case_does_not_guard_subquery.md) also guarded subqueries that feed a window, which reads every row.

**Fix.** Those are not guarded.

**Test.** `tests/sql/guards_reach.slt`.
