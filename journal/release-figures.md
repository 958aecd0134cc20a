# The main job's figures at release 0.1.0

These were the manual's tables. Their generator chose its cores by the nodes' lock files, which today's does not.

## The main job at full size

8 nodes and the generator on one idle 32-core AMD EPYC virtual machine with one disk, in `leasegrid lab up --machines 8 --rate 1gbit`,
with `--connections 3072` (4,096 at 50,000). Runs last 10 to 15 s, after 5 to 12 s of warm-up. A join alone takes 1.2 to 1.3 s and shuffles 2.7 GB,
0.8 GB on the wire. No answer was wrong, no request failed and no lease was lost.

| Offered a second | p50, ms | p99, ms | Renewals p50 / p99 / max, ms | Joins' speed | Link use by joins | Updates a core |
|---|--:|--:|--:|--:|--:|--:|
| 15,000 | 17 | **37** | 6 / 12 / 44 | 60% | 37% | 600 |
| 25,000, straight after loading | 19 | **42** | 6 / 13 / 97 | 42% | 28% | 970 |
| 25,000 | 18 | 124 | 6 / 17 / 67 | 49% | 33% | 970 |
| 28,000 | 18 | **45** | 6 / 14 / 27 | 50% | 32% | 1,050 |
| 30,000 | 25 | 375 | 7 / 13 / 50 | 41% | 26% | 1,130 |
| 30,000, straight after loading | 30 | 467 | 7 / 19 / 77 | 33% | 21% | 1,170 |
| 33,000, for two minutes | 24 | 2,040 | 7 / 30 / 120 | 39% | 26% | 1,220 |
| 36,000 | 31 | 324 | 8 / 18 / 49 | 37% | 25% | 1,310 |
| 42,000; 41,250 were done | 65 | 2,179 | 8 / 39 / 80 | 32% | 21% | 1,480 |
| 50,000; 45,650 were done | 791 | 2,572 | 9 / 20 / 31 | 29% | 19% | 1,570 |
| 50,000 with no joins | 54 | 453 | 6 / 15 / 36 | | | 2,010 |

Cores include the generator's and the joins'. Link use is the joins' wire bytes over eight links.

**The tail varies a great deal from 30,000 on.** At 36,000 the core threads are 95% busy, and the generator's run or wait to run 90% of the time.
So a slower minute on the shared host probably builds the backlog. Half an hour before these runs, a nearly identical build had a p99 of 38 ms at 28,000, and of 49 ms at 36,000 and at 42,000.
The generator gives each of its threads a core that no node has taken, which an ordinary client on the same machine does not.

**In overload,** without joins and on 4 million rows, 20,000 connections that offered twice the peak kept 100% of it, 57,000 a second. With the nodes
on 16 cores, 16,000 connections kept 88%. Renewal p99 was 18 and 40 ms. **The excess was not refused,** but waited in the clients' pools
([journal](overload.md)).

## Against `first-version`

8 nodes on loopback and 1 million shipments, on another idle 32-core machine, with today's generator for both. The middle rows have 1,024
connections, and the others 2,048. Three alternating runs of each commit, of 3 to 5 s; cells are the median and the range.

| | `first-version` | `924bd6a` | Ratio |
|---|--:|--:|--:|
| Saturated, no joins, a second | 23,343 (22,628–24,859) | 50,006 (49,768–51,323) | 2.1 |
| Cores busy then | 12.1 | 24.5 | 2.0 |
| 10,000 a second beside joins: p50, ms | 25.0 (21.5–25.5) | 12.8 (12.0–13.3) | 0.51 |
| The same, p99 | 79 (77–88) | 35 (35–38) | 0.44 |
| The same, renewal p99 | 40 (34–63) | 14 (10–18) | 0.36 |
| 20,000 a second beside joins: p99, ms | 2,261 (1,352–2,884), not sustained | 46 (41–50) | |
