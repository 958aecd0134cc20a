# join_filter_memory

**Found by** a model that tested queries.

**How it showed.** A join after 20 WITH steps took all the machine's memory.

**Cause.** Pushing the join filter down tripled its size at each step.

**Fix.** An expression is inlined only while the result stays within 10,000 parts and 300 levels (`can_inline`). Past that the join filter, the pushed condition or the early stop is left out, and the query still runs. The same check now guards conditions pushed through chains, decorrelation, and an order passed through unions and groups.

**Test.** `long_chains_are_planned_in_bounded_work` in `tests/cluster/limits.rs`.
