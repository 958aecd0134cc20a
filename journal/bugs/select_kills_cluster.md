# select_kills_cluster

**Found by** a model that tested queries.

**How it showed.** A SELECT of 30 kB aborted all eight nodes with a stack overflow.

**Cause.** A join filter was pushed to its scan by writing each step's expression into the next, with no limit on depth.

**Fix.** An expression is inlined only while the result stays within 10,000 parts and 300 levels (`can_inline`). Past that the join filter, the pushed condition or the early stop is left out, and the query still runs. The same check now guards conditions pushed through chains, decorrelation, and an order passed through unions and groups.

**Test.** `long_chains_are_planned_in_bounded_work` in `tests/cluster/limits.rs`.
