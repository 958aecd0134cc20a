# A planner of our own, on DataFusion's parts

## The problem

The first plan was for DataFusion to plan and run queries, with a pass that rewrote its arithmetic and casts.
A survey before we began had found where that would hurt: integers wrap, `numeric` division and `avg` keep six
decimals, `2.7::float8::int` is 2, and a subquery that it cannot decorrelate is an error. psql's `\d` and the
drivers' reflection are full of such subqueries. Point statements already had a binder with PostgreSQL's typing,
and the two paths had to agree.

## Options

These were argued from that survey and from DataFusion 56's source. Only the third was built.

1. **DataFusion's SQL planner, then a rewrite.** By the time of the rewrite it has chosen types and overloads by its own
   rules, and parameter types too. We would have had two type systems to keep equal.
2. **Our binder, then DataFusion's logical plan and optimiser.** Types are right, but nearly every operator becomes
   an opaque function, which that optimiser cannot see through. We would still need a join order, a cut into fragments,
   an encoding for plans, and something for the subqueries that it refuses.
3. **Our binder and our own plan, with DataFusion's parts where they fit.** We write decorrelation and pushdown, about
   400 lines. A plan is plain data that `postcard` can send. Any subquery runs, if need be once for each row.

## What DataFusion still does

Its sort (spilling, and top-k), its group hash tables and its memory reservations. We wrote the hash join. The survey
had shown that DataFusion's cannot spill and that its nested-loop join ran on for 8 s after an abort, and its shared
build for broadcasts supports only inner joins. We did not time ours against it. Accumulators are ours because they
must be exact.

Vector kernels are only a shortcut. One that meets an overflow or any doubt declines, and the row-by-row definition
gives the answer or the error. A test compares the two on over 50,000 edge cases.

## How it went

The first run of 600 seeded random queries, and of TPC-H, gave PostgreSQL's answers. What did go wrong:

- Each operator yielded its thread *before* polling its input once 10 ms had passed. With 450 `UNION`s, one pass down
  the stack took longer than that, so no poll ever reached the bottom. Operators now rest only after a batch.
- A sample of 2,000 rows put `l_orderkey` at 127,000 distinct values; it has 1.5 million. A few neighbouring rows had
  repeated a key. So query 21 got no join filter and shuffled `lineitem` twice. An integer column whose sample is
  nearly unique is now bounded only by its range.
- A query that lost a node while it waited for memory stayed listed as queued after it had started.
