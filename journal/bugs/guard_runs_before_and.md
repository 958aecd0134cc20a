# guard_runs_before_and

**Found by** a model that tested the fixes to queries.

**How it showed.** `g <> 0 AND coalesce(1 / g, (SELECT ..)) > 0` failed with 22012.

**Cause.** The new guard is computed for every row, before the expression.

**Fix.** A guard that cannot be computed counts as not reached. The expression raises the error itself if it gets there.

**Test.** `tests/sql/guards_reach.slt`.
