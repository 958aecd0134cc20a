# No needlessly quadratic operator

## The problem

A moving average, a join on a range and a `LATERAL` with a `LIMIT` were hundreds of times slower than PostgreSQL. Each frame was folded from its start, a join
with no equality tested every pair, and a subquery that was no plain join was planned and run for each row. Fifty such queries were then run beside
PostgreSQL 18 at 5,000 and 20,000 rows, with only primary keys, to find the rest.

## Frames

| Option | Outcome |
|---|---|
| Subtract the row that leaves, as PostgreSQL does | Argued only. It needs an inverse for each function, has none for `min`, and loses a float's digits and a numeric's scale |
| A segment tree | Argued only. A logarithm for each row, though frames only move forwards |
| **Two stacks** | Built. It needs only the merge that partial aggregates already have |

Two stacks change the order of a float sum. Frames of up to 100 floats are still added in order, so that small cases keep PostgreSQL's digits.

## Joins

| Option | Outcome |
|---|---|
| Sort one side and search it | Argued only. It serves a point in a range, but when the ranges are the built side it rules out only half |
| IEJoin | Argued only. Exactly two inequalities, and both sides sorted in memory |
| **A k-d tree over the built side** | Built. Keys and inequalities are its dimensions. It only proposes pairs, so a bound that cannot be computed just falls back to the chains |

With keys, the tree is built only if a row shares its key with 32 others on average, so joins along foreign keys never meet it. Reading the join showed two more
cliffs. `EXISTS` with a condition tested up to a batch of pairs for each row before it looked at the result; rows now take turns, starting with one pair. And when the
outer side was the built one, all pairs of equal keys were listed; the table is now rebuilt without the rows that have matched.

## Subqueries

| Option | Outcome |
|---|---|
| Remember answers by their parameters | Argued only. It does nothing when each row differs |
| Unnest when planning (Neumann and Kemper) | Argued only. It runs the outer query twice, and loses the key ranges that make ten rows against a huge table cheap |
| **Unnest for each batch of outer rows** | Built. The rows at hand are the domain. Both plans are located, and the one that reads less runs |

The first version turned a `LIMIT` into a window over all pairs, and left "the next row after this one" to run row by row: over 3 s at 5,000 rows, where PostgreSQL's
primary key takes 24 ms. Ranking the inner rows once, and keeping the tree in that order, lets each row stop after its best few. `min` and `max` use the same.

One wrong guess: a subquery two levels deep stayed quadratic, and the unnesting looked to blame. It was the older rewrite, which grouped the innermost query by
its correlation although it also read the outermost row, and so made all its groups for each of those.

## Figures

Milliseconds at 20,000 rows a table, one run each on a busy machine, with a limit of 3 s. *Before* is an optimized build and *after* a lightly optimized one, so
only the orders of magnitude count. PostgreSQL ran beside *after*.

| Query | Before | After | PostgreSQL |
|---|--:|--:|--:|
| Average of 1,000 rows before | Over 3,000 | 153 | 31 |
| Sum of all later rows | Over 3,000 | 64 | 8 |
| Join within a band | Over 3,000 | 120 | Over 3,000 |
| Join to a calendar of 30 days | 518 | 129 | 89 |
| `EXISTS` another row with one of ten keys | 2,509 | 95 | 11 |
| `NOT IN` on two columns | 2,619 | 115 | 18 |
| `LATERAL` latest row for a key | Over 3,000 | 144 | Over 3,000 |
| The same, as of each row's time | Over 3,000 | 306 | Over 3,000 |
| Count within a range, for each row | Over 3,000 | 306 | Over 3,000 |
| The next row by primary key | Over 3,000 | 179 | 61 |
| Two levels of correlation | Over 3,000 | 353 | Over 3,000 |
| `IN` 10,000 numerics | Over 3,000 | 96 | 14 |

None of 497 random queries, drawn with more inequalities and correlated limits than usual, differed from PostgreSQL.

## Still slow

- Each round of a recursion that is too large for lookups is planned anew: 30 to 90 µs, and about a millisecond if it joins a table. That is linear, but a chain
  thousands deep is hundreds of times slower than PostgreSQL with an index.
- A join on `OR`, or on `= ANY (ARRAY[a, b])`, tests every pair. So does PostgreSQL unless each arm has an index.
- A count of all smaller rows lists every pair, as it does there.
