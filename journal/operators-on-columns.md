# Dates, percentiles and ranks on columns

**Problem.** These ran row by row on boxed values, at 4 to 39 times DuckDB's processor time. `extract` read its unit's name for every row.

| Change | How it stays true to the row-wise definition |
|---|---|
| `extract`, `date_part`, `date_trunc` and casts to `date` read the unit once (`eval/time.rs`) | They call the same functions in `crates/value`, and `kernels_agree_with_the_definitions` compares them in a zone that changes its clocks |
| A percentile holds a plain array, and selects in it (`operator/percentile.rs`) | `Fold::percentile` still picks the places and interpolates |
| Ranks and `lag` compare neighbouring rows as they pass (`operator/ranking.rs`) | The generated tests compare windows with PostgreSQL, also in batches of three rows |

Times DuckDB's processor time on Parquet, for 2 million shipments and 10 million scans. Each is one run on a busy machine: before, of a release build, and after, of `quick`.

| Query | Before | After |
|---|--:|--:|
| Scans by hour of the day | 9.8 | 0.5 |
| Shipments by week | 4.2 | 0.4 |
| One day's scans, by a cast | 2.1 | 0.4 |
| Two percentiles for each service | 39 | 2.7 |
| One percentile of all scans | 8.3 | 2.6 |
| The gap between scans | 3.6 | 1.8 |
| The last scan of each shipment | 4.8 | 1.9 |
| The top three of each hub | 4.3 | 1.7 |

## Spilling

| What | Options | Chosen |
|---|---|---|
| A window's partition | A second, streaming operator for each kind of frame; or the same definitions over pages that may be on disk | Pages (`operator/pages.rs`). A read of a missing page fails, and the row is tried again once it is fetched, since no query thread may wait for a disk. So edges are found by walking on, not by bisection, and a moving frame keeps one tail in 1,024 |
| A percentile's group | Always sort; or select in memory, and sort on disk only if that is refused | The second (`operator/percentile/large.rs`). Counts are known beforehand, so the sorted values pass once |

## The first rows of each partition

A heap of rows for each partition would have to spill. `operator/leaders.rs` keeps only 16 bytes of each of the least sort keys, and drops the rows above them, before the shuffle. The window still ranks what is left.
It notes a whole batch before it tests any row, or `ORDER BY time DESC` over rising times would pass everything.

## Numerics of mixed scales

PostgreSQL chooses a quotient's scale for each row, so such a column is no Arrow decimal. `eval/digits.rs` computes on 128 bits and a scale, and declines what does not fit.
