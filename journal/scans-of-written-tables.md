# Scans of tables that are being written

## The problem

Joins kept a quarter of their speed beside 35,000 updates a second. We had only ever timed them for seconds after a load, and had found [the scan innocent](joins-beside-updates.md).
This time we counted each node's bytes by method, through 230 s at full size in the 1 Gbit/s lab, on 32 quiet Zen 3 cores. The commit "Probe joins beside updates, with switches that change between joins" has the tools.

**A join's bytes doubled in that time, from 688 to 1,394 MB, and so did its processor time.** The table grew by a sixth. `EXPLAIN ANALYZE` had hidden this, since it counts only the shuffle.

| Cause | Why it grew |
|---|---|
| A scan was cut at large files, and each piece again for each run | A newer file lay across many pieces, and was opened for each |
| Each such part fetched the keys of all newer runs, at every scan | That is the square of the runs. Keys also come with their whole band of narrow columns |
| Under 128 KiB in a piece, newer rows were fetched whole, and then shuffled | Small flushes crossed the links twice |
| Each part described all its segments | A node's assignment had reached 1.4 MB, and took 94 ms on average to hand out |

## The options

| Option | Verdict |
|---|---|
| **One part for each file, on its own node** | Chosen. It is never worse than fetching the file, so the threshold is gone |
| **Cache the newer files' keys where the older file is scanned** | Chosen. Files never change, so nothing is invalidated, and a first scan costs what it did |
| Cache a bitmap of hidden rows for each pair of files | Argued. It would also save comparing keys. But unflushed rows need those decoded anyway, and a first scan would read blocks that its bounds rule out |
| Give keys a band of their own | Argued. Every lookup would pay a third read |
| Compact sooner | Argued. Compaction shares the ration that joins are short of |
| **Describe a segment once in an assignment** | Chosen |

Newer layers' keys are also no longer merged with each other before they hide rows, which was about 5% of the query threads' time.

## What it came to

These are two runs on different machines, and the second one's host was busier. The changes were not run apart. The second also had [other changes](one-busy-node.md), and owners that keep their cached files,
which leaves compaction more of the ration. So the bytes say more than the times.

| Beside 35,000 updates a second | Before | After |
|---|--:|--:|
| A join's MB on the exchange lane: the first; after about 100 s | 688; about 1,000 | 651; 693 |
| Replies to reads of segments at the run's end (230 s; 110 s), MB/s a node, with compaction's and the cache's | 26.2 | 1.9 |
| The shuffle's own MB/s then; the first had no ration | 16.1 | 38.6 |
| Query threads' core-seconds for a join, over the run | 9.8 | 7.3 to 7.9 |
| Then at 20,000 a second: a join's MB; its core-seconds | 880 to 1,050; 9.7 | 706 to 719; 7.0 to 7.2 |

A join alone took 0.84 and 0.87 s in the second run, and its 6.2 core-seconds have not changed. No function but the decoder and copies has over 4% of those.
