# What a leased update could cost

## The yardstick

The *floor* is a bare program that sends the main job's messages, encrypted, with a confirmation for each read and six synced shards for each write.
It has no SQL, coding, waits, cold rows or joins. Saturated on 8 nodes it takes 80 to 93 µs of CPU an update. The goal is twice that.

With its share of reads, inserts and counters, an update is 5.25 round trips with a client, 4.25 requests to owners and 2.25 saved events.

## The budget

Budgets are argued from warm system calls, and from 120 ns for a cache miss. Costs are shares of profiles, scaled to the release's 304 µs on a quiet Zen 5 machine.
They come from different profiles of a busy machine, so they do not add up exactly. The sessions' rows are from before this round's changes, and the others from after.

| Stage | System calls, hand-offs and bytes in the budget | Budget, µs | Cost, µs | Entry |
|---|---|--:|--:|---|
| The client's socket | 5.25 reads and 5.25 sends | 26 | 59 | [one-key-path](one-key-path.md) |
| TLS and framing | 10.5 records, 1.5 kB | 3 | 16 | The same |
| Waiting, and scheduling sessions | 3 calls a turn, 9.5 task wake-ups | 5 | 29 | The same |
| SQL | 5.25 statements | 5 | 36 | The same |
| Transactions, routing and calls | 8 hand-offs between threads | 4 | 27 | The same |
| Transport, with its sockets and TLS | One read and one write a peer a turn | 13, which is what the floor leaves | 52 | [cheaper-calls](cheaper-calls.md) |
| Tablet and lock table | None | 11 | 24 | [a-record-a-turn](a-record-a-turn.md) |
| Reading and storing rows | None while cached | 3 | 15 | [cold-lookups](cold-lookups.md) |
| Log and store | None | 8 | 17 | [a-record-a-turn](a-record-a-turn.md) |
| Journal | 0.05 writes, 1 kB | 5 | 14 | The same |
| All | | 83 | 289 | |

## What the small changes came to

Each entry has its changes' own gains. Together, against the release on a quiet 32-core Zen 3 machine, in three alternating runs with one generator:

| Saturated, 1 million rows, no joins | 0.1.0 | After | The floor |
|---|--:|--:|--:|
| Updates a second | 39,800; 40,300; 41,500 | 50,300; 50,200; 45,700 | 105,700; 109,500; 93,200 |
| CPU for each, µs | 445; 439; 441 | 361; 365; 381 | 83; 80; 93 |

That is 1.25 times the rate, and from 5.3 times the floor to 4.4. Part of it is probably that sessions lost their seats ([threads.md](threads.md)), which we did not time alone at the peak.
**The tail did not gain.** At 25,000 a second beside joins, p99 was 74, 79 and 80 ms, against the release's 75, 60 and 63, with the same p50. Stores that gather, the longer queue
that joins may now keep, and the lost seats could each be the cause, and we have not told them apart.

## What is left

No stage is within twice its budget, and no function is large. The client's socket alone is at twice its budget with the least possible calls, so even the kernel's part
runs cold. Each stage's entry ends at the same place: a turn takes one request through everything, and touches too much. The redesign that takes a batch through each stage
has not been built. Fewer, longer turns would also cut the transport's writes, which are its largest cost.

## Measuring that did not work

- **Rented 8-core machines.** One build gave 5,600 to 24,500 updates a second on five of them at once.
- **Two clusters at once on one such machine,** so that both meet the same noise. A build against itself differed by up to 65% in CPU an update, saturated or at a fixed rate.
  Whichever falls behind gets larger batches and looks cheaper.
- **Pausing compilers on the shared machine.** Tests and fault runs went on, and an update cost 500 to 1,000 µs.

What worked was counting, switches alternated inside one run, and a machine that ran nothing else.

## At full size

With 10 million rows in the lab on the Zen 5 machine, 30,000 a second had a p99 of 181 to 1,688 ms, far from the release's [own figures](release-figures.md). We feared a regression, and
restarted that cluster on a build from before the work on speed, with seats for all three threads and the old budget. At 25,000 a second, warm, one run of 8 s each:

| | p50, ms | p99, ms | Renewals' p50, p99 | A join, s |
|---|--:|--:|--:|--:|
| Before | 48 | 155 | 11, 32 | 4.64 |
| After | 40 | 153 | 20, 60 | 4.62 |

So that work did not cause it, nor help. It did make renewals slower, perhaps because sessions now wait for a core. For 15 s after a restart, both had a p99 of over a second.

The release itself, on that machine and with today's generator, did 24,000 and 18,600 of 30,000 offered, with about 14 cores idle. So its published figures do not repeat here, whether
because of their generator or of a slower host. Minutes later today's build also fell behind, at 27,600 with 11 cores idle. We have not found what they wait for, and it is the first thing to look at.

## After the stages

The idle cores were two things: core threads that are the limit, and idle-class threads that took their cores ([joins-and-the-core-thread.md](joins-and-the-core-thread.md)).
Taking a batch through each stage was built for [sessions](sessions-in-batches.md), where it gains 7 to 9%, and for [owners](the-owner.md), where it gained 1 to 2% and was removed.

**The peak did not move.** It is 1.24 times the release's, as it was 1.25, and an update takes 0.80 of its CPU, as it took 0.83. That is 4.0 times the floor. Admission by delay, the memory budget and
new lock tables arrived in the same round, and may have taken what the stages gave; we did not time them apart. What changed is the full-size run beside joins, which fell behind at 30,000 a second and now keeps up with 45,000.

Against PostgreSQL, 0.1.0 had 2.7 and 5 times on 12 shared cores with up to 1,024 clients. The manual now has 32 cores and up to 256, so the two are not comparable.

## After one round of syncs

This is `96cf3d05` against 0.3.0, as plain release builds at full size in the lab. Their peaks were 53,400 to 57,500 and 43,600 to 51,000 a second, in trials of 5 s.
These are the medians of three saturated runs without joins, from cores that were read to a tenth.

| CPU for an update, µs | 0.3.0 | Now | Cores now |
|---|--:|--:|--:|
| Core threads | 154 | 134 | 7.7 of 8 |
| Sessions' threads | 138 | 122 | 7.0 of 8 |
| Their spare threads | 71 | 66 | 3.8 |
| Threads named `worker` | 32 | 35 | 2.0 |
| The nodes in all | 400 | 360 | 20.6 |
| The floor, on loopback | 81 | 81 | 8.7 |

The aim was half, and we saved a tenth. The floor does not pay for the lab's router and shaping, so 4.4 times is somewhat harsh.

- **The peak,** 57,500 a second, finds the core threads full, and the sessions' and the generator's (7.0 of 8) nearly so. With 28 of 32 cores busy, no new layout of threads
  reaches 75,000: at 360 µs the nodes alone would need 27 cores, and the generator 9. The work itself must shrink ([turns-and-wake-ups](turns-and-wake-ups.md), [one-driver](one-driver.md)).
- **Latency gained most.** At 20,000 a second beside joins, p50 fell from 31.5 to 16.9 ms and p99 from 71 to 41. [One round](one-round.md), [joins in the idle class](query-threads.md), the end of naps and seats, and
  [the locks of low-priority threads](priority-inversion.md) came together, and these runs do not tell them apart.
- **Joins lost.** They keep 39% of their speed, and kept 57%. In 0.3.0 they had 6.2 to 7.1 cores, most of it on the reserve; now they have 4.2 to 5.6 in the idle class, while 6.5 to 8 cores stand idle.
  So [a cheaper join](join-cpu.md) did not make up for it, and the idle cores are the thing to chase.
- **Small batches cost far more than the peak suggests.** At 20,000 a second beside joins the core threads already use 7.7 cores, and the sessions 5.6. At 2,000 the nodes use 6.8, of which 3.9 are the core threads'.
  That is 3,400 µs an update, and it did not move.

The shipped program and 50,000 a second beside joins were to be in the same runs, but [its build took too long](shipped-build.md).

## Below the gateway

The aim was to halve the core and `worker` threads' 169 µs. **They still take 155 to 178,** in three saturated runs at full size in the lab. Only [the journal](the-logs-cpu.md#the-journals-third-request) gained, mostly in latency.
These shares are from call graphs of those runs, with each sample counted for our innermost crate, so they include copies and the allocator.

| Of the core thread | % | Of the `worker` threads | % |
|---|--:|---|--:|
| `send` and `recv` | 27 | Checking, copying and prefetching appends | 28 |
| Tablets and values | 19 | The journal's writes | 19 |
| `mux` | 15 | Writing fences and shards again, and shedding | 12 |
| Rows and segments | 11 | Reading whole files, and page faults | 7 |
| The log, and the store's handlers | 9 | | |
| TLS | 8 | | |
| Lock tables | 6 | | |

- **About 85 µs of the core thread go with the update, and the rest with the turn,** at some 0.3 ms each in the lab. That is fitted to [turns of set lengths](turns-and-wake-ups.md#longer-turns-timed). So even endless turns would not halve it.
- **We send the floor's messages.** An owner already has one append, one acknowledgement and one confirmation for each store, for all its tablets, and a store one frame and checksum for all owners.
  What differs is that records travel whole, and have a header for each tablet. One log for each owner would save part of the 9% and the 28%, so under 22 µs. We did not build it.
- **Cold rows are at most 6%** of the core thread, and all searches of trees 2%. Outside the kernel and TLS no function has 3%.
- **The floor misses the goal of three cores at light load too.** At 2,000 a second on loopback it took 3.9 cores, with a p50 of 2.7 ms, in one run. We take 7.0 to 7.3, with 5.4 to 5.6 ms.

## The shipped program

This is `8e09a34f` against 0.3.0, at full size in the lab. The method is [that of the time](release-figures.md#before-040-the-main-job-at-full-size), but with the plain build as the generator for all,
and trials in the order 20,000, saturated, 35,000, 2,000 and 50,000. The builds took turns. Time ran out before this version's third run.

| Updates a second | Build | p50, ms | p99, ms | Renewal p99, ms | A join, s | Joins' speed against alone, % |
|--:|---|--:|--:|--:|--:|--:|
| 20,000 | 0.3.0 | 31; 34; 28 | 66; 76; 61 | 22; 31; 68 | 2.20; 2.23; 2.14 | 49; 48; 50 |
| 20,000 | Plain | 16; 17 | 41; 38 | 18; 13 | 2.90; 2.28 | 33; 40 |
| 20,000 | Shipped | 15; 17 | 34; 34 | 15; 12 | 1.91; 1.62 | 47; 55 |
| 35,000 | Plain | 32 | 136 | 31 | 4.08 | 23 |
| 35,000 | Shipped | 19; 19 | 57; 55 | 18; 17 | 2.72; 2.35 | 33; 38 |
| 50,000 | Shipped | 41; 37 | 256; 287 | 31; 26 | 4.11; 4.36 | 22; 20 |
| **Goal: 75,000, and at least 50,000** | | | Under 50 | Under 200 | | 70 |

| | 0.3.0 | Plain | Shipped | Plain; shipped against 0.3.0 | Goal |
|---|--:|--:|--:|--:|--:|
| Saturated, a second | 50,000; 48,300; 49,700 | 54,200; 58,800 | 65,800; 69,200 | 1.14; 1.36 | |
| The nodes' CPU for each, µs | 407; 427; 412 | 369; 339 | 298; 281 | 0.86; 0.70 | Twice the floor: **missed** |
| 2,000 a second: p50, ms | | | 5.0; 5.4 | | 4: **missed** |
| The same, p99 | | | 16; 16 | | |
| The same, the nodes' cores | | | 6.2; 6.6 | | 3: **missed** |
| A join alone, s | 1.08; 1.08; 1.06 | 0.95; 0.92 | 0.90; 0.89 | 0.87; 0.83 | No slower: met |

These are saturated runs without joins, from cores that were read to a tenth.

| CPU for an update, µs | 0.3.0 | Plain | Shipped | Its cores |
|---|--:|--:|--:|--:|
| Core threads | 155–164 | 134–144 | 113–119 | 7.8 of 8 |
| Sessions' threads | 140–143 | 126–136 | 107–113 | 7.4 of 8 |
| Their spare threads | 70–81 | 41–48 | 30–32 | 2.1 |
| Threads named `worker` | 34–36 | 32–35 | 26–29 | 1.8–1.9 |
| The nodes in all | 407–427 | 339–369 | 281–298 | 19.4–19.6 |

The floor was not run again. Against its earlier 81 µs on loopback and 94 in the lab, the shipped program costs 3.6 and 3.1 times. About half of the gain on 0.3.0 is [the compiler's](shipped-build.md).

- **The plain build's peak has not moved since `96cf3d05`.** It is still 1.14 times 0.3.0's, and 339 to 369 µs overlaps the earlier 353 to 386.
- **The peak, 65,800 to 69,200,** again finds the core threads full, and the sessions' and the generator's (7.4 to 7.5 of 8) nearly so.
- **Beside joins, 50,000 a second is carried, but with a p99 of 256 to 287 ms.** The limit of 50 ms lies between 20,000 (34 ms) and 35,000 (55 to 57).
- **Joins get less as the rate rises:** 6.1 to 6.9 cores at 20,000, 4.6 to 5.0 at 35,000 and 2.4 to 2.8 at 50,000. The nodes' total stays at 21 to 22, and the core threads' at 7.6 to 7.7.
- **Light load still takes 6.2 to 6.6 cores,** of which 3.6 to 3.8 are the core threads' and 1.5 to 1.6 the `worker` threads'.

## Latency is hops, not CPU

[A record of each update](the-slowest-updates.md) gives this for a plain build at 35,000 a second beside joins. The least is argued from a sync of 0.7 ms and 0.1 ms for a hop.

| ms | Times in an update | Each | The least |
|---|--:|--:|--:|
| Client to session and back | 3.5 | 2.1 | 0.2 |
| Gateway to owner and back | 2.5 | 2.1 | 0.4 |
| A confirmation | 1 | 2.2 | 0.2 |
| A save | 1.5 | 6.8 | 1.1 |
| All | | 25 | 3.6 |

The slowest 1% were mostly one thread of the generator, explicit ranges, and the backlog of the first second. Those are mended or shortened. CPU for an update was not worked on, and 50,000 a second with p99 under 50 ms is not shown.

## Before and after the work on the tail

These are plain builds of `31262c38` and `a50d29b4`, in three alternating runs by [the same method](release-figures.md#before-040-the-main-job-at-full-size). The later was the generator for both,
so its shared queue is no part of the difference. The host took at most 0.02 cores.

| | Before | After |
|---|--:|--:|
| 35,000 a second beside joins, straight after loading: p50, ms | 20; 21; 21 | 18; 19; 21 |
| p99, ms | 537; 426; 524 | 48; 44; 49 |
| A join, s | 3.61; 3.92; 3.26 | 4.23; 3.29; 4.34 |
| Joins' cores | 3.3; 3.2; 3.8 | 2.0; 2.9; 2.2 |
| 20,000 a second beside joins: p99, ms | 34; 36; 37 | 33; 32; 34 |
| A join, s | 1.89; 2.24; 2.29 | 1.97; 2.45; 2.30 |
| Joins' cores | 6.6; 6.2; 6.2 | 4.8; 4.4; 4.3 |
| Saturated without joins, a second | 61,900; 58,600; 59,400 | 58,000; 58,000; 54,700 |
| The nodes' CPU for each, µs | 322; 341; 336 | 344; 345; 368 |
| A join alone, s | 0.92; 0.92; 0.92 | 0.93; 0.92; 0.98 |

- **The tenfold gain in p99 is probably all in the start.** The older build served 36,500 to 37,100 a second while measured, so it was still working off a backlog.
- **The peak is 2% lower, and an update costs 3% more,** by medians. All three pairs lean that way. One more pair of 7 s, under `perf`, leant the other (398 against 385 µs), and its top symbols were alike. We did not find a cause.
- **Joins use about 30% fewer cores, and are no faster.**

### One slow run of the shipped program

`32b4d635` peaked at 49,500 a second, at 404 µs, and fell behind at 42,000 beside joins. `8e09a34f` had reached 65,800 to 69,200. The build took 681 s, which left time for one run and no plain build beside it.

Three things point to the machine, which was not that of the table above. Its host took 0.13 cores. The generator cost 133 µs an update, against 114 to 122 above.
And PostgreSQL's three reads of the order service ran 12 to 25% slower than in 0.2.0's comparison. But a loss in the commits after `a50d29b4`, or a profile that no longer helps, is not ruled out.
Alternating both builds on one machine would tell.

## Was it the host?

Plain builds of `a50d29b4` and the later `2f380d84` took turns, saturated for 8 s on loopback with a million rows. Cells are updates a second, and the seconds for which the host kept the machine's cores waiting.

| Build | First | Second | Third |
|---|--:|--:|--:|
| `a50d29b4` | 47,700; 22 | 55,400; 2.4 | 55,500; 1.2 |
| `2f380d84` | 47,400; 23 | 46,100; 11 | 58,100; 0.5 |

With like waits the two are alike, and a busy host costs either 14 to 20%. So the later code shows no loss. The shipped program's own gain has still not been measured again.

## 0.4.0

This is `7b9d288d`, by [that release's method](release-figures.md#040-at-full-size). Since `2cd1db75` it has gained [a warm cache of files and seats](long-runs.md),
[cheaper scans](scans-of-written-tables.md) and [paced prefetching](paced-prefetch.md). The shipped program peaked at 72,200 a second, in one quiet run.

| CPU for an update, µs | Shipped at `8e09a34f` | Now | Cores now |
|---|--:|--:|--:|
| Core threads | 113–119 | 109 | 7.9 of 8 |
| Sessions' threads | 107–113 | 107 | 7.7 of 8 |
| Their spare threads | 30–32 | 25 | 1.8 |
| Threads named `worker` | 26–29 | 28 | 2.0 |
| The nodes in all | 281–298 | 279 | 20.2 |

**CPU hardly moved,** and is 3.4 times the floor. **The tail did:** 50,000 a second beside joins had a p99 of 256 to 287 ms, and now 36, for 10 s. Part of that is the generator's own mending.
Joins get 5.6 cores at 20,000 a second, 3.4 at 42,000 and 2.7 at 50,000. The core threads are full at all three, and are [the joins' limit too](one-busy-node.md#the-roofline).

| Plain builds: the quiet run (the busy ones) | `2cd1db75` | `7b9d288d` |
|---|--:|--:|
| Full size, 42,000 a second for 15 s after loading: served | 42,000 (28,000) | 42,000 (25,100) |
| p50, p99 in ms | 22, 52 | 20, 45 |
| A join, s | 3.70 (10.4) | 3.25 (11.8) |
| A join alone, s | 0.95 (1.24) | 0.87 (1.05) |
| A million rows, saturated, a second | 55,500 (23,600; 31,100) | 62,600 (30,100; 29,900) |
| CPU for each, µs | 347 (499; 447) | 313 (465; 475) |
| A million rows, 10,000 a second beside joins: p99, ms | 24 (84; 66) | 27 (74; 67) |
| A join then, s | 0.35 (1.36; 0.58) | 0.20 (0.62; 0.50) |

Time ran out during the third pair at full size. On the small table the shipped program's peak was only 3% above the plain build's, where [it had gained a fifth](shipped-build.md) at full size.
That is one run of 5 s with 2,048 connections, and we have no cause.

### The host turned busy

A check before the builds found the host quiet, and we wrongly took that to last. These are the steps in order, with the seconds for which the host kept the machine's cores waiting.

| Step | Took, s | Waited, s |
|---|--:|--:|
| Choosing the rate | 109 | 17 |
| Shipped at full size; all builds on the small table; the plain pair | 260; 220; 219 | 1,353; 894; 969 |
| `demo` from the unpacked archive, and the floor | 53 | 323 |
| Shipped; the small table | 250; 205 | 1,228; 736 |
| PostgreSQL; etcd | 171; 45 | 1.5; 4.2 |
| Shipped; the small table; the plain pair | 227; 191; 171 | 4.9; 2.2; 7.5 |

- **Such a host halves the peak,** far more than the fifth that we saw before. It took little from `first-version`, which uses only nine cores, so the plain build's ratio to that fell from 4.6 to 2.1 and 2.4.
- **The rate was chosen too low.** The rule was the highest with p99 under 46 ms for 10 s, and 47,000 had 49. The host was already taking a little, and the quiet run had room to spare at 50,000.
  Three minutes at 50,000 and above, with the host checked before each, are the next thing to time.

## 0.6.0

A plain build takes 310 to 337 µs an update and peaks at 62,000 to 66,000 a second, [at full size](../docs/performance.md#the-main-job). That is 4.3 times the floor, and level with 0.5.0 in the same rounds.
The shipped program takes 275 to 293 µs, or 3.8 times. A minute at 50,000 beside joins had a p99 under 50 ms in one plain run of three, and in two shipped ones.

| Cores, in three runs | Plain, saturated | Shipped | Plain, 50,000 beside joins | Shipped |
|---|--:|--:|--:|--:|
| Core threads, of 8 | 7.9 | 7.8–7.9 | 7.9 | 7.9 |
| Sessions' threads, of 8 | 7.9 | 7.7–7.8 | 7.7–7.8 | 7.4 |
| Their spare threads | 1.9–2.4 | 1.6–2.1 | 0.9–1.4 | 0.5 |
| Threads named `worker` | 2.0–2.3 | 2.0–2.1 | 2.1 | 2.0 |
| Joins | | | 1.2–2.0 | 2.4–2.6 |
| The generator, a plain build | 6.7–7.0 | 7.3–7.5 | 6.1–6.3 | 6.4 |

The core threads are full in every case, and the generator nearly so at the shipped program's peak. The plain run with a p99 of 379 ms began with [a backlog](sudden-load.md) that lasted into its fourth measured second.
A join alone takes 6% longer than in 0.5.0, probably for its [longer stretches](a-cheaper-join.md).

The rest is from [earlier builds of this version](release-figures.md#two-later-builds). At 50,000 a second everything but joins takes 26 of 32 cores, and joins would need 6.8 more. At 40,000, nine of 24 are calls to send and receive.
[The ceiling](the-ceiling-of-joins.md) has the profiles, and bounds the changes that were left at about two cores together.

On a quiet host at 50,000, the median second's p99 is 49 to 58 ms. So the miss is in every second, and not only in a backlog. Single seconds reached 189 ms, and we did not trace them.

A join's query threads then fell from 8.0 core-seconds to 6.8 beside 35,000 updates a second, on a quiet host ([a-cheaper-join](a-cheaper-join.md)). For 70% it would still need 5.5 cores, and at 50,000 it gets about two.
