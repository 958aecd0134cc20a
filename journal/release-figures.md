# The main job's figures at earlier releases

These were the manual's tables. The first two are 0.1.0's, whose generator chose its cores by the nodes' lock files, which no later one does.

## 0.1.0 at full size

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

## 0.1.0 against `first-version`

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

## Before 0.3.0: the main job at full size

8 nodes and the generator on one 32-core AMD EPYC (Zen 5) virtual machine with one disk, in `leasegrid lab up --machines 8 --rate 1gbit`, with
`--connections 3072`. Runs last 60 s unless stated, and are in order. A join alone takes 1.2 to 1.4 s and shuffles 2.7 GB, 0.8 GB on the wire. No answer was wrong, no request failed and no lease was lost.
**No rate that was tried kept p99 under 50 ms.**

| Offered a second | p50, ms | p99, ms | Renewals p50 / p99 / max, ms | Joins' speed | Cores busy |
|---|--:|--:|--:|--:|--:|
| 35,000, straight after loading | 24 | 135 | 9 / 31 / 108 | 48% | 26.2 |
| 35,000 | 27 | 246 | 10 / 34 / 70 | 35% | 26.3 |
| 35,000 | 28 | 118 | 10 / 34 / 90 | 30% | 26.0 |
| 45,000 for 30 s | 50 | 266 | 12 / 38 / 73 | 15% | 26.9 |
| 25,000 for 30 s | 23 | 57 | 9 / 23 / 74 | 45% | 25.3 |
| 20,000, straight after another load | 35 | 98 | 13 / 41 / 73 | 28% | 22.1 |
| 20,000 | 35 | 602 | 13 / 43 / 111 | 29% | 22.9 |
| 20,000 | 27 | 79 | 11 / 38 / 203 | 37% | 23.8 |

We do not know why the last three were slower at a lower rate. The host is shared, and its interference was not recorded.
On a Zen 3 machine, three runs at 25,000 had a p99 of 71, 71 and 66 ms, and joins kept 41 to 55% of their speed.
Cores include the generator's five, and the joins'. The generator is an ordinary client, and chooses no cores. The core threads are the limit.

## 0.3.0 against 0.2.0

Commit `71e1788`, with 8 nodes on loopback, 10 million shipments and 1,024 connections, on a shared 32-core AMD EPYC host. Three alternating runs of each; cells are the
median and the range. Every answer was right, and no lease was lost. The host was busier during 0.2.0's runs. [The second round of syncs](bugs/three_old_disks.md) is the likely cause, but was not timed alone.

| | 0.2.0 | 0.3.0 | Ratio |
|---|--:|--:|--:|
| `--rate 15000 --seconds 30`: p50, ms | 16.4 (15.8–21.0) | 24.1 (23.7–24.2) | **1.5** |
| The same, p99 | 48 (46–61) | 59 (58–62) | **1.2** |
| The same, renewal p99 | 34 (33–34) | 24 (23–31) | 0.71 |
| The same, a join in s | 1.24 (1.12–1.28) | 1.12 (1.09–1.18) | 0.90 |
| Then `--saturate --seconds 20`, beside joins, a second | 28,700 (26,100–28,900) | 22,700 (22,400–23,300) | **0.79** |
| One `pgbench` client updating one row, at commit `6f18cb2`: p50, ms | 1.11 (1.05–1.22) | 1.84 (1.78–1.95) | **1.7** |

## 0.2.0 against 0.1.0

8 nodes on loopback and 1 million shipments, on an idle 32-core Zen 3 machine, with 0.2.0's generator for both and 2,048 connections unless stated.
Three alternating runs of each, of 2 to 8 s; cells are the median and the range.

| | 0.1.0 | 0.2.0 | Ratio |
|---|--:|--:|--:|
| Saturated, no joins, a second | 43,100 (42,900–43,700) | 53,400 (53,200–54,100) | 1.24 |
| CPU for each, without the generator's, µs | 432 (422–433) | 347 (339–347) | 0.80 |
| Renewal p99 then, ms | 17 (15–18) | 12 (11–15) | 0.72 |
| 25,000 a second beside joins: p50, ms | 17.3 (17.3–20.5) | 15.3 (15.1–15.7) | 0.89 |
| The same, p99 | 52 (50–88) | 63 (47–78) | **1.2** |
| The same, renewal p99 | 19 (19–22) | 36 (30–38) | **1.9** |
| The same, a join in s | 0.49 (0.43–0.53) | 0.35 (0.34–0.37) | 0.71 |
| A join alone, s | 0.12 (0.11–0.13) | 0.14 (0.12–0.14) | **1.2** |
| One connection: p50, ms | 3.1 (2.8–3.3) | 3.4 (2.9–3.4) | **1.1** |
| 64 connections: p50, ms | 6.8 (6.8–7.1) | 7.0 (6.8–7.4) | 1.0 |

A bare program that only sends and syncs the same messages took 87 µs (87–98) an update in those runs, so 0.2.0's cost is 4.0 times that floor.
0.1.0's peak was 2.1 times that of `first-version` on another machine, which makes 0.2.0's about 2.6 times.

## Before 0.4.0: the main job at full size

8 nodes with default settings and the generator ran in the lab, on an otherwise idle 32-core AMD EPYC virtual machine with one disk. Each run loads 10 million shipments
into a fresh cluster, and goes straight on to these trials.

```sh
joins='--connections 3072 --seconds 15 --warmup 3'
alone='--connections 3072 --seconds 15 --warmup 2 --analysts 0'
scripts/measure PLAIN --lab 1gbit "$joins --rate 35000" "$alone --saturate" "$joins --rate 20000"
scripts/measure SHIPPED --lab 1gbit "$joins --rate "{35000,42000,50000} "$alone --saturate"
```

A *plain* release build of `a50d29b4` had three runs, which cells list in order. The *shipped* program, from `dist/optimize.sh` at `32b4d635`, had **only one, on another machine whose host was busier.**
No answer was wrong, and no lease was lost.

### Beside joins

| Updates a second | Build | p50, ms | p99, ms | Renewal p99, ms | A join, s | Joins' speed against alone, % |
|--:|---|--:|--:|--:|--:|--:|
| 20,000 | Plain | 15; 14; 15 | 33; 32; 34 | 14; 16; 15 | 1.97; 2.45; 2.30 | 47; 38; 43 |
| 35,000 | Plain | 18; 19; 21 | 48; 44; 49 | 21; 18; 20 | 4.23; 3.29; 4.34 | 22; 28; 23 |
| 35,000 | Shipped | 23 | 70 | 30 | 5.41 | 18 |
| 42,000, of which it served 39,400 | Shipped | 91 | 1,057 | 34 | 7.13 | 14 |
| 50,000, of which it served 43,400 | Shipped | 1,966 | 2,900 | 34 | 8.06 | 12 |
| **Goal: 75,000, and at least 50,000** | | | Under 50: **missed** | Under 200: met | | 70: **missed** |

**The highest rate with p99 under 50 ms was 35,000 a second,** narrowly, and on the quiet host only. The trials are shorter than the goal's 60 s, and a longer one may have a worse p99.
Joins are held against the run's quickest time alone, which is below. Around the later trials a join alone took up to 1.12 s.

### Updates alone, and joins alone

| | Plain | Shipped | Goal |
|---|--:|--:|--:|
| Saturated, a second | 58,000; 58,000; 54,700 | 49,500 | |
| The nodes' CPU for each, µs | 344; 345; 368 | 404 | Twice the floor: **missed** |
| A join alone, s | 0.93; 0.92; 0.98 | 0.99 | |

The *floor* is a bare program that only sends and syncs the same messages. In other runs it took 81 µs an update on loopback, and 94 in the lab. The plain build costs 4.3 and 3.7 times those.

[Other runs, of `8e09a34f`](roofline.md#the-shipped-program), had all builds on one machine:

- The shipped program peaked at 65,800 to 69,200, a fifth above the plain build. **The run above does not repeat that,** probably because [a busy host costs up to a fifth](roofline.md#was-it-the-host).
- The plain build had 1.14 times 0.3.0's peak, and the shipped program 1.36. At 20,000 a second they had 0.60 and 0.52 of its p99.
- At 2,000 a second the shipped program had a p50 of 5.0 to 5.4 ms, on 6.2 to 6.6 cores. That **misses** the goals of 4 ms and 3 cores.

## 0.2.0 against PostgreSQL and etcd

These figures are from 0.2.0: `CLIENTS="16 64 256" SECONDS_EACH=3 scripts/compare/run`, on an idle 32-core Zen 3 machine with one disk. Each system survives two losses: 8 Leasegrid nodes,
PostgreSQL 18.6 with two synchronous standbys, and five members of etcd. The table has 1 million rows of 300 bytes. Each runs at its fastest number of clients.
Ranges are of three alternating runs of only 3 s.

| Work | Leasegrid: a second; p99 in ms (clients) | Peer | Ratio | Goal |
|---|---|---|--:|--:|
| `FOR UPDATE` transaction, uniform | 31,500–32,300; 12–14 (256) | 18,500–19,700; 31–33 (256) | **1.6** | 3 |
| The same, zipf 0.99 | 5,100–5,400; **684–721** (256) | 6,300–6,400; 9 (16) | **0.82** | 1.5 |
| Uniform, beside joins | 27,700–28,000; 26–29 (256) | 19,300–20,200; 31–37 (256) | **1.4** | 3 |
| One-statement `UPDATE`, uniform | 50,200–53,000; 7–8 (256) | 23,300–24,200; 22–29 (256) | **2.2** | 5 |
| The same, zipf 0.99 | 48,100–49,700; 9–10 (256) | 7,400–7,900; 171–185 (64) | **6.3** | 10 |
| Explicit acquire, read, write, release | 44,000–46,200; 52–57 (1,024) | etcd 3.4.16: 2,500–2,600; 133–170 (256) | See below | 10 |

The last row is 18 times, but that etcd has done only a third of what 3.5 does, so the goal is not shown to be met. 0.1.0 did 4 times etcd 3.5.16.
Leasegrid is cheap only in batches, so it needs many clients: explicit updates ran at 2,000 a second with 16, 6,200 with 64 and 16,800 with 256.

## 0.4.0 against PostgreSQL and etcd

```sh
export LEASEGRID=SHIPPED SECONDS_EACH=3
SYSTEMS='postgres leasegrid' CLIENTS='16 64 256' scripts/compare/run {for-update,one-statement}:{uniform,zipf}
SYSTEMS='etcd leasegrid' CLIENTS='64 256 1024' scripts/compare/run explicit:uniform
```

This is the shipped program on a 32-core EPYC (Zen 3), with a quiet host. Each system survives two losses: 8 Leasegrid nodes, PostgreSQL 18.6 with two synchronous standbys,
and five members of etcd 3.4.16. The table has 1 million rows of 300 bytes. Each runs at its fastest number of clients. Ranges are of three alternating runs of only 3 s, and ratios are of medians.

| Work | Leasegrid: a second; p99 in ms (clients) | Peer | Ratio | Goal |
|---|---|---|--:|--:|
| `FOR UPDATE` transaction, uniform | 62,300–65,800; 10–11 (256) | 23,700–25,100; 29–34 (256) | 2.6 | 3: **missed** |
| The same, zipf 0.99 | 8,400–9,200; **385–409** (256) | 6,900–7,100; 8–9 (16) | 1.2 | 1.5: **missed** |
| One-statement `UPDATE`, uniform | 89,200–91,000; 6–8 (256) | 27,900–29,400; 19–25 (256) | 3.2 | 5: **missed** |
| The same, zipf 0.99 | 81,500–83,900; 8–9 (256) | 7,900–8,500; 8 (16) | 10.1 | 10: met, within the noise |
| Explicit acquire, read, write, release | 59,400–62,200; 36–84 (1,024) | etcd: 2,600–2,700; 119–154 (256) | 23 | 10: met against 3.4 only |

etcd 3.5 did [three times as much as 3.4](hot-path.md) in earlier runs, which would make the last ratio about 8.
Leasegrid is cheap only in batches, so it needs many clients. With 16 it does 0.85 to 0.98 of PostgreSQL's rate, and with 64 on uniform keys 1.1 to 1.3 times.

## An order service, by `bench orders`

```sh
WAREHOUSES= SYSBENCH= SECONDS_EACH=2 WORK='unique recent join status new-order event queue' scripts/compare/orders
```

That ran 8 nodes against PostgreSQL 18 with two synchronous standbys, or alone for the queue, on an idle 32-core AMD EPYC virtual machine with one disk.
It was a plain release build of `e3f6e969`, with counters and trial changes in the transport of joins. Each figure is the median of three alternating runs of 2 s, with their range.
Leasegrid had 256 clients, and PostgreSQL the better of 64 and 256.

| Work | Leasegrid: a second; p99 in ms | PostgreSQL | Ratio | Goal |
|---|--:|--:|--:|--:|
| Update an indexed status column | 36,100 (35,800 to 36,200); 12 | 23,100 (22,300 to 23,800); 21 | **1.6** | 3 |
| New order: four inserts in a transaction | 7,390 (7,250 to 7,760); 67 | 11,240 (11,190 to 11,250); 9.5 | **0.66** | 2 |
| Insert one event | 35,500 (34,300 to 37,200); 13 | 24,600 (24,000 to 24,900); 31 | **1.4** | 2 |
| Read by a unique index | 163,500 (153,100 to 166,100); 3.1 | 156,700 (153,800 to 157,100); 3.7 | 1.04 | 1 |
| A customer's last 20 orders | 34,700 (32,900 to 38,500); 20 | 126,600 (120,100 to 126,800); 4.7 | **0.27** | 0.5 |
| One order joined to its shipments | 74,400 (74,100 to 79,500); 6.9 | 154,800 (149,400 to 155,100); 3.8 | **0.48** | 0.5 |
| A `SKIP LOCKED` queue, 16 workers | 3,440 (3,420 to 3,440); 7.3 | 13,800 (13,600 to 14,000); 2.1 | **0.25** | 1 |

Since that build, [cheaper prepares](cheap-prepares.md#what-it-does-to-rates) have made new orders 25% faster and the queue 8%, and events 5% slower. PostgreSQL was not run again.
Those in bold miss their goals. Each statement waits for round trips between nodes, so Leasegrid needs more clients than PostgreSQL to reach its rate.
The last 20 orders lie in many tablets, and [an index with all their columns](../docs/indexes.md#reading-only-the-index) spares asking those.
[The journal](rounds-of-orders.md) counts each kind's rounds and requests.

## Threads and clients decide a comparison

PostgreSQL ran every read of an order service at 125,000 to 157,000 a second, whatever the statement, by `bench orders` and by pgbench on 8 threads. For pgbench that was the clients' limit.

| PostgreSQL with 64 clients, a second, in runs of 2 s | 8 threads | 16 | 32 |
|---|--:|--:|--:|
| By a unique index | 154,500 | 213,000 | 401,000 |
| The last 20 orders | 126,000 | 172,000 | 330,000 |
| An order with its shipments | 152,000 | 224,000 | 415,000 |

The first column is from another machine of the same kind. There `a3a542b4` did 146,000, 32,500 and 76,000 with 256 clients, which looked like 0.94, 0.26 and 0.50 times.
PostgreSQL's writes differed by about a tenth at most between 8 and 16 threads. So `scripts/compare/run` now probes threads too.

The same mistake cost Leasegrid: its probes stopped at 256 clients, and with 1,024 its writes run 1.6 to 2.2 times as fast. It was still gaining there, and more were not tried.

## 0.4.0 at full size

8 nodes with default settings and the generator ran in the lab, on a 32-core AMD EPYC (Zen 3) virtual machine with one disk. The *shipped* program is what `dist/release.sh` built
from `7b9d288d`, and *plain* is that commit's `cargo build --release`. The shipped program generated all the load. Each run loads 10 million shipments into a fresh cluster, and goes straight on to these trials.

```sh
many='--connections 3072' alone='--analysts 0 --warmup 3'
scripts/measure SHIPPED --lab 1gbit "$many --rate 42000 --seconds 60" "$many $alone --saturate --seconds 10" \
  "$many --rate 20000 --seconds 10" "$alone --rate 2000 --seconds 8" "$many --rate 50000 --seconds 10"
scripts/measure PLAIN --generator SHIPPED --lab 1gbit "$many --rate 42000 --seconds 15"
```

**Only one of the three runs had a quiet host.** In the two *busy* ones, the host took five of the 32 cores on average, and more under load.
No answer was wrong in any run, and no lease was lost.

### Beside joins

| Offered a second | Build, host | Seconds | p50, ms | p99, ms | Renewal p99, ms | Joins' speed against alone, % |
|--:|---|--:|--:|--:|--:|--:|
| 20,000 | Shipped, quiet | 10 | 14 | 29 | 13 | 68 |
| 42,000 | Shipped, quiet | 60 | 15 | 34 | 16 | 44 |
| 50,000 | Shipped, quiet | 10 | 17 | 36 | 13 | 39 |
| 42,000 | Plain, quiet | 15 | 20 | 45 | 17 | 27 |
| 20,000 | Shipped, busy | 10 | 40; 25 | 90; 60 | 34; 94 | 27; 40 |
| 42,000; it served 36,100 and 29,900 | Shipped, busy | 60 | 8,900; 10,100 | Over 1% failed | 39; 38 | 18; 12 |
| 50,000; it served 27,700 and 41,700 | Shipped, busy | 10 | 7,900; 2,000 | Over 1% failed; 2,750 | 44; 31 | 15; 17 |
| 42,000; it served 25,100 | Plain, busy | 15 | 9,900 | Over 1% failed | 47 | 9 |
| **Goal: 75,000** | | 60, three times | | Under 50: **missed** | Under 200: met | 70: **missed** |

**42,000 a second kept p99 under 50 ms for a minute, once.** The least goal, 50,000, held for 10 s. It was not tried for longer, so it is **not shown** to be met.
A trial run that chose the rate had a p99 of 46 ms at 42,000 and 49 at 47,000, for 10 s each, with joins at 30 and 32%.

### Updates alone, and joins alone

| The shipped program | Quiet | Busy | Goal |
|---|--:|--:|--:|
| Saturated, a second | 72,200 | 33,500; 33,700 | |
| The nodes' CPU for each, µs | 279 | 397; 405 | Twice the floor: **missed** |
| 2,000 a second: p50, ms | 4.0 | 5.8; 4.4 | 4: just reached when quiet |
| The same, the nodes' cores | 6.3 | 5.9; 6.2 | 3: **missed** |
| A join alone, which shuffles 2.6 GB, s | 0.88 | 0.99; 0.90 | |

The *floor* is a bare program that only sends and syncs the same messages, on loopback. It took 118 µs an update on the busy host, and 81 on a quiet one in earlier runs. An update costs 3.4 times either.

## 0.4.0 against earlier versions

The builds took turns on the same machine, with **1 million shipments,** a tenth of the full size. Cells give the quiet run, and in brackets the two busy ones. Ratios are of the quiet run alone.

```sh
short='--connections 2048 --warmup 3'
scripts/measure BUILD --generator SHIPPED --lab 1gbit --shipments 1000000 \
  "$short --rate 10000 --seconds 6" "$short --saturate --analysts 0 --seconds 5"
```

| Build | Saturated without joins, a second | CPU for each, µs | 10,000 a second beside joins: p99, ms | A join then, s |
|---|--:|--:|--:|--:|
| `first-version` | 13,500 (14,200; 12,300) | 660 (622; 684) | 152 (274; 1,794) | 0.72 (0.88; 1.40) |
| 0.3.0 | 47,000 (20,300; 21,700) | 401 (576; 554) | 48 (138; 118) | 0.30 (1.36; 0.87) |
| Plain | 62,600 (30,100; 29,900) | 313 (465; 475) | 27 (74; 67) | 0.20 (0.62; 0.50) |
| Shipped | 64,400 (29,600; 53,200) | 300 (407; 327) | 34 (69; 53) | 0.26 (0.62; 0.38) |
| Plain; shipped over `first-version` | 4.6; 4.8 | 0.47; 0.45 | 0.17; 0.22 | 0.28; 0.36 |
| Plain; shipped over 0.3.0 | 1.33; 1.37 | 0.78; 0.75 | 0.55; 0.71 | 0.67; 0.87 |

A join alone took 0.11 to 0.14 s, against 0.18 to 0.25 in 0.3.0, which meets its goal of being no slower.

## Before 0.6.0: against 0.5.0

Plain release builds of `159d11ca` (0.5.0) and `73450cf1` took turns, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each run loads 10 million shipments
into 8 fresh nodes in the lab, and the second build generates the load. Cells list the runs in order. No answer was wrong, and no lease was lost.

```sh
many='--connections 3072'
scripts/measure BUILD --generator NEW --lab 1gbit "$many --rate 35000 --seconds 15" "$many --rate 50000 --seconds 15" \
  "$many --saturate --analysts 0 --warmup 3 --seconds 8"
```

| | 0.5.0 | `73450cf1` | Goal |
|---|--:|--:|--:|
| 35,000 a second beside joins: p99, ms | 67; 39; 34 | 36; 35; 40 | |
| Renewal p99 then, ms | 21; 15; 13 | 14; 17; 17 | Under 200 |
| Joins' speed then, % | 24; 40; 39 | 38; 36; 33 | |
| 50,000 a second beside joins: p99, ms | 123; 134; 47 | 75; 55; 187 | Under 50: **missed** |
| Renewal p99 then, ms | 33; 103; 17 | 25; 17; 26 | Under 200 |
| Joins' speed then, % | 13; 16; 23 | 19; 23; 14 | 70: **missed** |
| A join alone, s | 0.88; 0.86; 0.87 | 0.87; 0.85; 0.85 | |
| Saturated without joins, a second | 56,400; 56,600; 58,100 | 59,600; 59,800; 52,700 | |
| CPU for each then, µs | 374; 370; 363 | 353; 347; 388 | |
| Saturated through one large node, a second | 13,300; 11,800; 13,100 | 34,200; 35,100; 34,700 | |
| The host kept the cores waiting, s | 32; 8; 2 | 3; 2; 26 | |

By medians the peak is 5% above 0.5.0's, but the ranges overlap. Each build's run with the longest wait for the host has its highest CPU for an update.

For the one large node, 8 nodes on loopback hold 500,000 shipments, and 1,024 connections all go to the first for 4 s. Each node has the `--threads` that its version takes on 16 cores: 3 and 9.

### Two later builds

Plain builds of `6c18444e` and `9aa9dfaa` took turns in the same way, with the same three trials and 10 million shipments, on a 32-core EPYC (Zen 3) virtual machine. The second generated the load.
No answer was wrong, and no lease was lost.

| | `6c18444e` | `9aa9dfaa` | Goal |
|---|--:|--:|--:|
| 35,000 a second beside joins: p99, ms | 64; 40; 38 | 93; 42; 36 | |
| Renewal p99 then, ms | 22; 16; 15 | 57; 22; 15 | Under 200 |
| Joins' speed then, % | 23; 35; 39 | 37; 30; 36 | |
| 50,000 a second beside joins: p99, ms | 457; 86; 66 | 96; 80; 50 | Under 50: **missed** |
| Renewal p99 then, ms | 33; 23; 21 | 26; 43; 18 | Under 200 |
| Joins' speed then, % | 11; 18; 21 | 17; 18; 20 | 70: **missed** |
| A join alone, s | 0.85; 0.87; 0.86 | 0.86; 0.86; 0.86 | |
| Saturated without joins, a second | 51,300; 56,300; 60,900 | 57,200; 55,600; 59,200 | |
| CPU for each then, µs | 404; 368; 336 | 365; 371; 351 | |
| The host kept the cores waiting, s | 20; 2; 2 | 3; 3; 1 | |

The two cannot be told apart, and both miss the goals. The p99 of 93 ms came on a quiet host, and has no known cause: that run's median second had 44, and its worst 161.
On this processor, 50,000 a second and joins at 70% would [need 33 cores](the-ceiling-of-joins.md).
