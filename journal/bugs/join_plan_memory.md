# join_plan_memory

**Found by** a model that tested queries.

**How it showed.** Planning a join of 16 small tables took gigabytes.

**Cause.** Each way to read a table had its own copy of the rest of the plan.

**Fix.** The planner of shortcuts has an allowance of steps that it may make or copy, and heeds a cancel (`shortcut/allowance.rs`). When that is spent the engine runs the query, which costs such a query a few milliseconds. A statement's pieces share one allowance, and so do the plans for its switches. Three more slow plannings went with it: `unnest` in FROM takes at most 1,664 arguments and no longer copies them all for each, chained `FULL JOIN .. USING` does not nest, and role membership visits each group once.

**Test.** `long_chains_are_planned_in_bounded_work` in `tests/cluster/limits.rs`.
