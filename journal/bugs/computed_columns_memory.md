# computed_columns_memory

**Found by** a model that tested queries.

**How it showed.** A SELECT with 300 computed columns took gigabytes.

**Cause.** The planner held a copy of the block for every ready column at every level.

**Fix.** The planner of shortcuts has an allowance of steps that it may make or copy, and heeds a cancel (`shortcut/allowance.rs`). When that is spent the engine runs the query, which costs such a query a few milliseconds. A statement's pieces share one allowance, and so do the plans for its switches.

**Test.** `tests/faults/fixed/computed_columns_memory.py`.
