# What a plan may copy

## The problem

The binder builds much of SQL out of copies. `avg(x)` is `sum(x) / count(x)`. `x IN (query)` reads the query once for a match and
once for NULLs. A grouping set was a branch of a union, with its own copy of the input. It also merged whatever looked equal.
All of that is right only if an expression has one value for a row, and a plan one set of rows.

We knew of one fault, from outside: `sum(random()) = sum(random())` was true. Reading the binder for every `clone` and every search
for an equal found worse ones:

- `WHERE id IN (SELECT id FROM t ORDER BY random() LIMIT 1)` ran the subquery again for each row, and so returned any number of rows.
- The sum and the count of `avg(CASE WHEN random() < 0.5 THEN 3 END)` saw different rows, so the average of threes was not 3.
- Under `WHERE random() < 0.5`, a `ROLLUP`'s total was not the sum of its parts.
- `CASE nextval('s') WHEN ..` took a number for each branch.

## Volatile parts

Only the last option was built.

1. **Teach each rewrite about volatility.** The optimiser does this, and it is where the first fault came from: it would not turn a
   volatile subquery into a join, and running it for each row was no safer.
2. **Refuse volatile calls in aggregates and subqueries.** Picking random rows is too common.
3. **Compute it once, into a column, before anything is copied.** An expression could already ask for a subquery to be joined beneath
   it. It can now ask for a computed column in the same way (`bind/steps.rs`). A volatile subquery that stands alone is held, as a
   volatile `WITH` query already was.

This also replaced a special case in the session, which moved `count(lease_acquire(..))`'s argument beneath the aggregate.
A `CHECK` has no plan to put a column in, so `CASE x WHEN` got an expression of its own, `Switch`. Three rare forms are refused.
`BETWEEN` still draws twice, as it does in PostgreSQL.

We first forgot that each such column deepens the plan: 20,000 calls of `sum(random())` overflowed a node's stack. They now count toward
the limit of 1,000, and so do windows, which never had. The test of that limit then hung at 990 windows, and so did 160, while 80 took 25 ms.
DataFusion's sort takes one of Tokio's 128 units of budget on the way down to its input, so no poll reached the bottom. Sorts now run outside that budget.

## Grouping sets

The first idea was to keep the union, and hold its input at the gateway whenever two reads could differ. But that is also true of
any input with a limit, a window or a scalar subquery, which would then have to fit in one node's memory. So we wanted to read it once.

We wrote each candidate out in SQL and ran it on 0.1.0, whose `ROLLUP` is the union: 5 million rows, 8 nodes, `sum` and `count`,
medians of seven turns. The machine's load average was 50, so trust only the ratios. All gave the same answers.

| Milliseconds | A union of copies | Pair each row with each set | Group by all keys, then pair the groups |
|---|--:|--:|--:|
| `ROLLUP` of 2 keys, 100 groups | 113 | 480 | 71 |
| `CUBE` of the same | 230 | 528 | 75 |
| `ROLLUP` with 100,000 groups | 184 | 359 | 153 |
| `ROLLUP` of 3 keys over a join | 217 | 463 | 129 |

We built the middle one first, guessing that one scan would make up for the copies of each row. It is 2 to 4 times slower: scans are cheap
here, and hashing is not. The third is the fastest, and needs only one more aggregate in front of the second. It applies when
one set has every key, as in any `ROLLUP` or `CUBE`, and the calls can be merged. The rest (`array_agg`, `DISTINCT`, or sets with no
key in common) take the middle path and are slower than before. We accepted that, to have one path that is always right.

An empty set has a row even for no input. A right join to the list of sets supplies it, and the values of `GROUPING`.

Keys were found again in the select list by being equal to them. That fails for a constant, and for two names of one column, so those
now get a column of their own.

## FILTER

Operators compute a call's arguments for a whole batch, and only then drop the rejected rows, so `sum(a / b) FILTER (WHERE b <> 0)` failed.
The binder now wraps each argument in `CASE WHEN filter`, which serves groups and windows alike, and leaves a plain column as it is.
A subquery in the argument is given NULLs in place of a rejected row's columns. Filtering in both operators was only argued: it would
not have reached the subqueries.

## Checking

PostgreSQL 18's 26 regression files about queries, about 4,850 statements, showed the constant keys and the sets that were expanded before a sort.
They showed none of the four faults above, since a volatile result cannot be compared. Those needed queries whose answer is fixed although
their parts are random, as in `tests/sql/volatile.slt`. Over 300 queries that we wrote after reading the code also found a `RANGE` over times
that wrapped at midnight, a `UNION` of no columns that made a row out of none, `IS NULL` on a row from a subquery, and a `MATERIALIZED` that was ignored.
