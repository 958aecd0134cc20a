# Subqueries and joins that tested every pair

## The problem

Four reported statements took quadratic time. We wrote 48 variations on them, over 10,000 to a million rows, and ran each here and on PostgreSQL. On 0.3.0, 22 that PostgreSQL
answers in under 0.2 s passed 3 s. The fixes are by kind, and none adds a way to run a subquery.

| Kind | Fix | Bytes for 8 times the rows: before, now |
|---|---|--:|
| A select list reads the outer row, under a `LIMIT` | It is computed above the limit | 64, 9.4 |
| `id IN (the top three of my group)` | Each limit and aggregate is answered for the distinct values that it reads itself | 66, 8.5 |
| A join on `e.id = (a subquery on the other side)` | The subquery moves beneath the join, as guarded ones already did | 59, 8.0 |
| `(a = b) = true`, `IS TRUE`, `CASE … END = 1` | Conditions are unwrapped as they are split | 61, 7.4 |
| A join on `OR`, `IN`, `= ANY` or `&&` | Each alternative is hashed, and the whole condition tested on the pairs found | 61, 7.9 |
| `(a, b) < (x, y)` | It is one dimension of the tree of inequalities | 59, 10 |

Those counts are from `crates/leasegrid/tests/cliffs.rs`; the earlier ones are at 600 and 4,800 rows.

## Choices

- **Sharing cases, or ranking the whole table.** The join that finds each row's best partners would also serve equal groups. But it sorts the whole table, even for ten outer rows.
  The cases are known before planning, so counting the distinct ones costs little and cannot guess wrong.
- **Alternatives in the operator, or as a rewrite.** Expanding a side by its array gives a plain join, but not if that side's unmatched rows are wanted. The operator serves every kind.
  It yields to two inequalities, since `at BETWEEN lo AND hi AND (kind = k OR k IS NULL)` has few values to hash.
- **The calendar.** Ten days, left joined to a million rows, built a tree of the million, to keep a broadcast possible. A far smaller side is now built. And its least and greatest
  bounds are found by a query of their own, and become conditions of the scan: 258 bytes a row became 4. A join filter could carry them without the extra query, but only after the
  parts have been located and the workers chosen.

## What is left

Three of the 48 still test every pair: [queries.md](../docs/queries.md#known-gaps) lists them. The engine uses no index, so a calendar over a column that
does not follow the key scans that column.
