# Computing repeated groups once, on the workers

**Problem.** The binder copied a `WITH` query to each use. One that was `MATERIALIZED` ran once, but its rows and every join above them were then at the gateway.

| Option | For | Against |
|---|---|---|
| Share every query that is named twice, as PostgreSQL does | Simple | TPC-DS 4, 11, 31 and 74 give each use another year or channel. Shared, they would read every year. A join's result may be far larger than its inputs, and would have to be kept |
| Run it as a query of its own, and leave its rows on the nodes | Exact counts for the rest of the plan | Rows that outlive a run need their own failure handling |
| **Merge equal parts of one plan, after conditions have moved down** | Uses that read different rows keep their filters. It also finds views and repeated subqueries. A lost worker repeats the run as before | A shared part gets no join filter from above |

Only the third was built (`optimize/reuse.rs`). It merges aggregates and windows, which hold their rows anyway, and a `MATERIALIZED` query whose rows are the same in every run.

- Uses read different columns, so two parts are merged and not compared: each adds its columns and calls to the other's.
- Expressions are compared by their encoding, since `1.0` equals `1.00` and shows otherwise.
- Each worker keeps its own share, so a later join or grouping on the same keys needs no shuffle.
- The task that computes a share waits for no reader. That is why readers in any order cannot deadlock, and why it does not wait for its side of a union.

## What the plans of TPC-DS showed besides

| Seen | Change |
|---|---|
| Sales joined to one year of a calendar were expected at 15,000 rows, and were 550,000. The calendar has 200 years, and the sales five. That caused most broadcasts of the larger side | A filter's share is taken among the sampled keys that the other side's span includes |
| A 12-row table was shuffled, with the other side | A stored table under 250 kB is copied |
| Eight scans of 3 million rows got 58 workers, each with a share of 40 exchanges | Workers go by the largest scan, or the sum of a union's |
| `'s' = 'w'` reached the scans of half of a union's sides, which still had their exchanges | Those sides are dropped |

Not built: choosing a broadcast by the rows that came, and sharing joins that are not `MATERIALIZED`.

## What all of it gained

Release builds, by turns on an idle machine, twice each, as in [the manual](../docs/queries.md#processor-time-against-duckdb). The changes in [operators-on-columns](operators-on-columns.md) are included, and none was timed alone.

| Core-seconds, and times DuckDB's | `6c18444e` | `fcee5e19` |
|---|---|---|
| TPC-H, scale 1 | 11.3 and 10.7; 1.8 and 1.9 | 9.8 and 11.0; 1.6 and 1.7 |
| TPC-DS, scale 0.5 | 46.0 and 44.6; 3.4 and 3.1 | 35.9 and 34.5; 2.4 and 2.3 |
| Its queries over five times | 12 and 8 | 5 and 5 |
| Its query 4 | 12.8 and 11.7 times | Under 5 |
| Its query 72, **which got worse** | 5.4 and 5.5 times | 8.6 and 8.4 |

- Both TPC-DS columns had about 8 core-seconds too much subtracted as idle, so their ratios are low by about 0.55.
- TPC-H's change is within the noise. Core threads still do up to a third of the work.
- A run at ten times these scales did not end in the 270 s that it had for loading and querying, and gave no figures. The freight queries were left out by a mistake in the script.

### Why query 72 got worse

From `EXPLAIN ANALYZE` at scale 0.5, on 8 nodes. It joins sales to one year of the calendar, that to a second copy of the calendar by week, and that to the inventory.

| | 0.5.0 | With the calendar's estimate |
|---|---|---|
| Joined to that year first | Sales | The second calendar, and then the inventory |
| Most rows out of a join | 30,695 | 3,285,000, where 90,323 were expected |
| Shuffled | 60 MB | 135 MB |

The new estimate needs a filter on the calendar's own scan. The second copy has none: a join narrows it. So the inventory's days are still taken to spread over 200 years, and its join
is expected 36 times too small. Before, sales had the same error, and the two cancelled. A cure must carry the passing keys' span through a join. It has not been tried.
