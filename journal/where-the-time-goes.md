# Where the main job's time goes on 200 machines

[A later table](limits-on-fifty-machines.md#where-the-time-goes), of 50 machines, has the present build.

## The questions

One machine has 8 nodes that share 32 cores, and there the cores are the limit. It cannot say what limits 200 nodes that each have cores to spare.

1. What do an update and a join wait for there, and how far is each from the least that the machines allow?
2. Which machines finish a join's phases last, and why?
3. What gives way first with 32 analysts, and with the tablets and segments of 40 TB?

## Method

200 nodes in three zones, and 40 generators with 20,000 connections. Each machine has four AMD EPYC cores, shares its host with other tenants, and reaches the others through a tunnel in user space.
The program is a plain release build of `80caa733` with the probes of `5991d6a0`, which time each stage of a request and each phase of a join. Each machine's kernel counters were read twice a second.

The program now has those probes. Start the nodes of `scripts/many-machines` with `LEASEGRID_LOG=info,probe=trace`, and `scripts/where-the-time-goes.py FOLDER NODES JOB` prints the table's stages, phases and cores.
Phases go by each machine's own clock. The probes are `tracing` events, so each costs one load and comparison while it is off.

**The nodes are the target's, and the data is not:** 10 million shipments, without 40 TB beneath them. [That load failed](#history-one-node-kept-thousands-of-tablets). Each figure is of one run of 12 to 25 s. No answer was wrong.

## The table

| | 50,000 a second | The same beside a join | Saturated | A join alone | A join beside 50,000 | 32 joins at once |
|---|--:|--:|--:|--:|--:|--:|
| **Took** | p50 30 ms, p99 187 | p50 40 ms, p99 453 | 117,600 a second | 2.3 s; at best 1.7 | 7.9 s | 32 to 49 s each |
| **The limit** | 15 ms | 15 ms | 140,000 | 0.2 s | 0.2 s | 2 s |
| Over the limit | 2 times | 2.7 times | 0.84 of it | 9 to 12 times | 40 times | About 20 times |
| Renewals' p99, ms | 174 | **618** | **381** | | | |
| *Phases, in s: half done; 90%; the last* | | | | | | |
| Planned and started | | | | 0.15; 0.15; 0.16 | 0.54; 0.55; 0.60 | 0.4; 0.4; 0.4 |
| First side scanned and sent | | | | 0.40; 0.58; **1.70** | 0.99; 2.19; **3.84** | 1.9; 7.8; **16.6** |
| Second side scanned and sent | | | | 1.72; 1.90; **2.34** | 3.95; 4.66; **5.35** | 14.1; 20.5; **32.2** |
| Joined | | | | 2.27; 2.33; 2.35 | 6.16; 6.18; 6.26 | 30.8; 30.9; 36.0 |
| *Stages, in ms: p50; p99* | | | | | | |
| Admission | 0; 0.1 | 0; 0.2 | 0; 120 | | | |
| Gateway to owner and back, a write | 8.9; 120 | 12.6; 202 | 21; 170 | | | |
| Of that, at the owner | 5.3; 72 | 7.5; 143 | 12.6; 143 | | | |
| Of that, the save | 4.5; 30 | 6.3; 51 | 10.6; 60 | | | |
| One store's append | 2.7; 15 | 3.2; 25 | 5.3; 25 | | | |
| Gateway to owner and back, any other request | 6.3; 51 | 8.9; 120 | 18; 120 | | | |
| One store's confirmation | 1.6; 11 | 1.9; 18 | 3.2; 21 | | | |
| *A machine's four cores, in %* | | | | | | |
| Computing: the node | 15 | 16 | 17 | 9 | 18 | About 14 |
| Sending: the tunnel and the kernel | 31 | 30 | 35 | 17 | 35 | About 30 |
| Withheld by the host | 9 | 12 | 9 | 9 | 10 | 2 to 58 |
| Idle, waiting for other machines | 46 | 44 | 39 | Over 65 | 47 | 18 to 54 |
| The disk is busy, % of the time | 27 | 27 | 21 | 9 | 28 | |
| Packets sent a second | 12,700 | 12,900 | 19,700 | 5,700 | 15,000 | 11,000 |

Phases are medians over 16, 3 and 218 joins. A few of the 16 and some of the 218 ran beside updates, and the benchmark's 7.9 s is a mean of four. Cores are means over whole runs, and for joins over their 64 workers, since half a second is too coarse to stop at the 90%.

**The limits.** An update makes seven round trips of 1.6 ms and 1.5 appends of 2.7. The peak's limit is the [floor](roofline.md#the-yardstick), which served 140,000 a second of 300,000 offered on the same machines.
At 50,000 the floor had a p50 of 53 ms and a p99 of 312, since it gathers batches for 2 ms. A join sends 732 MB among 64 workers, and a busy machine here took in about 60 MB/s. Thirty-two joins could spread over all 200.

## Why the last were last

**Their hosts withheld their cores.** At any moment about eight machines had lost over 40% of their time, in spells of 30 to 200 s. They did no more work than others.

- Four such machines answered 54% of the slowest 1% of owners' reads, without joins. Two were the gateways of 56% of the slowest renewals.
- One of them was nearly always the last to send a join's first side. No worker sends the second side until then, so half of a join alone is that wait.
- With 32 joins, the same 64 nodes did all of them and 136 stood idle, since workers went where most data lay. They finished 0.7 joins a second, as one analyst nearly does. Each took in 50 MB/s and sent 22: the rest was raw pages of other nodes' files.
- Only seven nodes were set aside in four minutes. A node whose main thread runs for a fifth of the time counts as busy and not as slow, and at 250 updates a second all do.

So machines mostly waited, for round trips and for the slowest among them. Making the node itself cheaper would change at most a sixth of a machine's time here. Packets come next: an update sends 51 at 50,000 a second, against the floor's 36, and 34 at the peak.
Each of its 9.8 appends and 5.7 confirmations is a packet each way, since 250 updates a second leave an owner nothing to batch.

## Setting such machines aside: not built

We replayed the recorded 500 s against the present rules for [slow nodes](../docs/slow-nodes.md), with withheld time counted as lateness, on seven scales.

| | As it is | With withheld time |
|---|--:|--:|
| Verdicts | Almost none | 110 to 128 |
| Nodes set aside, of at most 20 | Almost none | 16 to 19 |
| Nodes that are up and lose over 40% | 7.9 | 3.5 to 3.9 |
| What the worst that is up loses | 59% | 49 to 51% |

That halves the number of starved owners, for a move of tablets and groups every four seconds. But a join waits for the worst, which hardly changes, and clients of a starved gateway stay there.
A query must go round such a node by itself, within a fraction of a second.

## History: one node kept thousands of tablets

With segments of 100 KiB and `split-kib` 32, 400 million old rows should have made about 20,000 tablets and 1.2 million segments. We never got that far.

- Loading the 10 million took 335 s, against 46 with the usual settings. A `COPY` of 5,000 rows went from 0.1 s to 5 and more.
- The halves of a split stay with their owner, and it could hand over only four at once. It made about 20 a second, and came to own 4,563 of some 10,500 tablets. Its main thread was 92% busy while all others were at 5%.
- It was then taken for dead. Its tablets went to the seven others of its group, some of which stalled in turn: 441 were evicted.
- Two hundred `INSERT .. SELECT`s then read the same million rows, mostly from three owners, and had sorted a quarter of them after a minute. We gave the machines back.

A node with over twice its due of bytes now hands over 32 tablets at once, as one with twice its requests already did. That was [not enough](run-at-full-size.md#what-gave-way).

## After the changes to joins

Every node now scans its own files, and a join leaves late nodes out. On many machines the first could also lose, as each join then meets every starved machine. Do they gain together? That needs more nodes than a join has workers, so we took 100.

The builds took turns on the same machines, with 10 million shipments and 25,000 updates a second for 20 s. The new one is `039fa3d2` with overflow checks and without probes, so we have no phases for it.

| Two runs each | Before | After | The floor |
|---|--:|--:|--:|
| A join alone, s | 0.80; 1.13 | 0.58; 0.66 | |
| A join beside the updates, s | 2.6; **42** | 1.6; 3.9 | |
| Updates' p50, ms | 38; 35 | 50; 37 | 70 |
| Updates' p99, ms | 214; 193 | **255; 255** | 354 |
| Renewals' p99, ms | 125; **733** | 126; **635** | |

Joins were quicker in both pairs, and updates' p99 was a fifth to a third longer. The runs differ by more than the builds do, so two are too few to be sure of either. No answer was wrong, and no healthy lease was lost.

- **Renewals still miss their 200 ms** in one run of two. We did not trace that here.
- **Joining in place gains nothing here,** since it needs a worker on each node. With the setting on, the join sent 771 to 775 MB, against 743 to 744 with it off, and took 0.80 and 0.89 s.
- Thirty-two joins at once, and the history, were not run again.

## On a history, with 50 machines

This is the rehearsal of [the run at full size](run-at-full-size.md), which has the build and what gave way. Fifty nodes and five generators offered 12,500 updates a second, as many for each node as above.
The history has 600 million rows in 6,600 tablets, 299,000 segments and 112 GB of shards. Each column is one run, on the same machines. No answer was wrong, and no long lease was lost.

| | Loading the history | The job without it | The job on it | With 32 joins and `ADD COLUMN` |
|---|--:|--:|--:|--:|
| **Took** | 118 s | p50 58 ms, p99 243 | p50 69 ms, p99 328 | p50 55 ms, p99 2,114 |
| **The limit** | 37 s | 21 ms | 26 ms | 26 ms |
| Over the limit | 3.2 times | 2.8 times | 2.7 times | 2.1 times |
| Two other runs: p50; p99 | | 46; 239 | 47; 160 | |
| Renewals' p99, ms; and in the other run | | 78; **250** | **261; 216** | **272** |
| A join, s; and its limit | | 1.9; 0.25 | 8.8; 0.25 | 144 for the first; 8 |
| *Phases, in s: half done; 90%; the last* | | | | |
| A node's load has committed | 82; 102; **118** | | | |
| A join is planned and started | | 0.28; 0.28; 0.29 | 0.34; 0.35; 0.37 | 21; 21; 26 |
| Its first large side is scanned and sent | | 0.48; 0.55; **0.85** | 1.9; 2.9; **3.7** | 90; 122; 124 |
| That side is sent again | | | 3.7; 3.8; 4.0 | |
| Its second side is scanned and sent | | 1.17; 1.35; **1.65** | 6.2; 6.4; 6.5 | 95; 124; 131 |
| Joined | | 1.72; 1.72; 1.73 | 6.6; 6.6; 6.6 | 138; 138; 138 |
| *Stages, in ms: p50; p99* | | | | |
| Gateway to owner and back, a write | | 15; 72 | 18; 120 | 18; 120 |
| Of that, at the owner | | 8.9; 51 | 11; 85 | 11; 85 |
| Of that, the save | | 7.5; 36 | 8.9; 51 | 8.9; 51 |
| One store's append | | 3.8; 21 | 4.5; 30 | 4.5; 25 |
| One store's confirmation | | 2.2; 15 | 2.7; 25 | 2.7; 21 |
| Gateway to owner and back, a renewal | | 13; 43 | 15; 85 | 15; 85 |
| *A machine's four cores, in %* | | | | |
| Computing: the node | 48 | 19 | 20 | 25 |
| Sending: the tunnel and the kernel | 18 | 27 | 26 | 29 |
| Withheld by the host | 6 | 14 | 16 | 11 |
| Idle, waiting for other machines | 28 | 40 | 38 | 36 |
| The disk is busy, % of the time | 34 | 27 | 27 | 24 |
| Packets; MB sent a second | 5,100; 31 | 12,600; 6 | 12,900; 9 | 13,800; 15 |

Phases are medians of five joins without the history, and of one each with it. The load's are known to 5 s, and its cores are those of its first minute, before most had committed.

**The limits** are counted as above: seven confirmations and 1.5 appends for an update, and 60 MB/s into each machine for the load's 112 GB and a join's 0.75. The floor had a p50 of 37 to 45 ms here, and a p99 of 104 to 114.

**Why the last were last.**

- **Updates:** a starved host, as before. In each of the two short runs, the machine that lost 52 or 58% of its time answered half of the slowest 1% of owners' reads. It was also most often the last to send one of a join's sides.
  The history's own cost is lost in that: its two runs lie on either side of those without it.
- **The load:** each node makes an equal share, and the slowest took twice as long as the quickest. We did not find out why. At most four loads were committing at once, so their turns cost little.
- **A join on the history** had a worse plan, and reads some 25,000 small files in place of about 3,000. The run cannot tell those two apart.
- **With 32 joins,** machines still waited for a third of the time. Their links had 15 to 26 MB queued behind a [budget](../docs/transport.md) of 0.3 MB in flight, and sent 15 MB a second.
  Joins began again 37 times: 22 for a slow node, and 15 because an owner no longer had the rows that they were planned on. One node was taken for dead for under a second.
  Updates' p99 was 1 to 4 s for the first 11 s, in which all joins began and the column was added, and 95 to 760 ms in later seconds. Fifty tries failed with `40001` or `55P03`, but no update did.
