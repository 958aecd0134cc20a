# Keeping links full during a join, and what a join costs

The main job's join at 10 million shipments shuffles 2.65 GB, of which 807 MB crossed the links. It took 1.3 s alone, and a quarter of its speed
was left beside updates. Figures are from 8 nodes in the 1 Gbit/s lab on 22 cores of a Zen 5 machine whose other ten were compiling. The
same work varied by a third from minute to minute, so settings were switched inside one run where that was possible (`220208f`).

## The roofline

Eight full links carry 807 MB in 0.81 s, or 0.85 s with headers. Processor time was 17 s, which we apportioned roughly from a profile of three nodes:

| Stage | Seconds | What bounds it |
|---|--:|---|
| Scan: read, check, LZ4, decode | 1.7 | LZ4, at about 2.5 GB/s |
| Partition and pack integers | 0.4 | |
| Code text (FSST) | 2.1 | About 14 instructions for every 3 bytes |
| Decode text and integers | 1.0 | |
| Build: join up batches, chain them, page faults | 1.0 | Memory that is touched once |
| Probe, and copy each manifest for its two events | 1.4 | Cache misses, and 3.6 GB of copies |
| `strpos`, `CASE` and sums | 2.6 | `strpos` alone was 1.7 |
| Wake-ups, allocation and a flat rest | 2.7 | |
| Core threads: TLS 0.3, copies 0.5, the kernel's network path and wake-ups 2.8, the rest 0.9 | 4.5 | Turns, not bytes |

So a join at the links' speed wants 20 cores, and at 70% of that, 14. Beside updates the core threads' share is far smaller, since bulk rides
on turns that happen anyway: the difference between two profiles was 6% of a core thread for 25 MB/s each way.

**We did not make it several times cheaper.** Query threads now take about a sixth less. What is left is flat.

| Change | Gain by itself |
|---|---|
| `strpos` with explicit vectors. Its comment said that the compiler vectorised it, and the compiler had not | From 10% of the profile to about 3% |
| Tables with pages of buckets for a worker's stretches of keys, and links without keys | A third of the table's own memory. About 2% of the profile, which is within its noise |
| Rising integers sent as steps | 6.4% of the wire bytes |
| Pairs in batches of 256 KiB instead of 1 MiB | None, twice. Dropped |
| Coding text with AVX-512's byte permutes | Argued: a tenth, on some processors, for a second coder and less compression |
| A TLS record layer of our own, with three copies fewer | Argued: 4% of a core thread, for hand-written cryptographic framing |

## Where the links stood idle

Each link's counter, read every 50 ms, showed three losses: 0.15 s between the two shuffles, 90 of 120 MB/s during the second, and a tail.

| Change | A join alone, two runs each, in turn |
|---|--:|
| As it was, but for a shared room of 8 MiB | 1.35, 1.28 |
| A node's consumers share 24 MiB of room | 1.33, 1.39 |
| And the probing side waits until this node has sent the built side | 1.33, 1.22 |
| And a stream may hold 1 MiB unsent, not 256 KiB | 1.18, 1.27 |
| Later, on a table 9% larger: the budget below, against the old one, three runs each | 1.19 against 1.28 |

Room alone gains nothing, because the probing side fills it at the start, and it is still full when it is needed. Sending that side second keeps the room
for the moment when the tables are built. Joining both sides as they stream was not built: it would hold the larger side too.
Links now carry 110 to 116 MB/s from the first 0.1 s until the first node has sent all its rows. The 5 GB join went from 2.4 to 1.9 s, which is
1.35 times its wire time, and **the goal of 1.25 is missed**. Headers are 4%, the busiest node holds 4% more than the mean, the links are 92% full, and start and end take 8%.

## The budget was bounded by turns

Beside updates the budget stood at 170 kB with no queue at all. Its ceiling was a few round trips of the best rate, and the lab's round trip is 40 µs.
But a grant and its bytes wait for a turn at each end, so the real cycle is several milliseconds. The link model had hidden this. Its turns took no time,
it had no small messages, it answered those before any bulk, and it stamped each report where the kernel stamps only the last packet of a read.
It now has all four. Under the last two, the old code fails the old test of a serving node, whose bounds we kept.

All to all at 1 Gbit/s, with small messages taking 30% of each link, and nodes that work for 70% of each turn. Cells are bulk's part of the link, and a small
message's mean time in queues in ms, one way. A join alone has 90%, so 70% of its speed needs 63%.

| A turn every | 0.5 ms | 1 ms | 2 ms | 4 ms |
|---|--:|--:|--:|--:|
| No bulk | 0.23 | 0.23 | 0.46 | 0.90 |
| As it was | 44%, 0.46 | 44%, 0.56 | 25%, 0.72 | 35%, 1.64 |
| Peers with no bulk are written first | 44%, 0.38 | 45%, 0.46 | 19%, 0.56 | 34%, 1.47 |
| All small messages are written first, and bulk in a second write | 42%, 0.35 | 42%, 0.37 | 20%, 0.48 | 26%, 0.94 |
| As it was, with four times the wait as part of the path | 48%, 0.52 | 49%, 0.68 | 43%, 1.00 | 49%, 2.15 |
| That, peers with no bulk first, and shares of 240 µs, not 480 | 56%, 0.47 | 59%, 0.65 | 46%, 0.87 | 51%, 2.00 |
| That, with shares of 480 µs and a target of 1 ms | 62%, 0.96 | 62%, 1.00 | 58%, 1.23 | 55%, 2.23 |
| **Chosen**: waits and work at both ends are part of the cycle; shares of 250 µs; a second write in long turns | 59%, 0.53 | 59%, 0.57 | 48%, 0.62 | 55%, 1.49 |

Smaller shares gained the most for no delay. On a 250 Mbit/s link the core threads then spent three times as long on a join as at 1 Gbit/s, so there a share is still twice as long.
The looser serving mode of [bulk-budget.md](bulk-budget.md) was not what raised the updates' tail: the whole queue is under a millisecond a crossing.
One mistake was landed for half an hour. With the cycle in the estimate of the allowed rate, a serving node seemed to be far below its best, and so bore up to 8 ms of "noise".

On the real machine, with settings changed every 0.45 s beside 12,000 updates a second, the new budget moved 52 to 57 MB/s a node against 42, updates
included. A probing transaction's median rose from 21 to 26 ms. That followed the cores that the join used, in every such trial, and the machine had none to spare.

**The model misled us here.** Its turns have a fixed length. On a quiet machine at 25,000 updates a second, bulk lengthened the core thread's turns, which lengthened
the cycle and so raised the limit. With work counted three times, as first landed, p50 and p99 were 63 and 183 ms. With neither that term nor the second write they were 32 and 82,
for a tenth less bulk. Work now counts twice, and `ration.rs` caps queries' bytes by the length of turns. The model has neither that feedback nor that cap.

Idle-class threads also piled up on the seats of napping core threads, seven on one, while other cores were a third idle. Barring them gave a join 5.2 cores for 3.8.
Running them at nice 3, 10 or 19, with long slices or without, gave it no more than the idle class: 4.1 to 5.0 cores against 5.2.

## On twelve machines

Four cores each, tunnels capped at 200 Mbit/s, 2 million shipments and 5,000 updates a second; one run of 15 s a row. The later builds have many other changes.
A bare program that sends the same messages, with no joins, had a p50 of 36 ms and a p99 of 72.

| Build | Updates: p50, p99 in ms | A join alone, s | Beside updates, s |
|---|--:|--:|--:|
| Before; loaded uncapped, then capped | 74, 183 | 1.39 | 4.30, 32% |
| After; the same | 68, 137 | 1.26 | 1.85, 68% |
| After; restarted under the cap | 62, 156 | 2.03 | 5.94, 34% |
| The same without `ration.rs`, twice | 56, 111; 53, 109 | 1.89; 1.79 | 4.17, 45%; 3.59, 50% |

The second row flatters us. Its budgets were 160 to 310 kB, and the last row's 40 to 70. Our reading is that a node which has seen the uncapped rate bears 8 ms of
noise, while one that knows only the capped rate takes the tunnels' own delay for a queue. That is not solved, and we did not run the old build in that state.

## Writers first

A flow was *urgent* if any of its bytes were commits, and then got three turns in four, of which commits got five frames in eight. Loads and flushes were on
the lowest lane, with one frame in eight. Now a connection has two flows each way. Writers' go first, and the rest keep a quarter of the limit. We first
kept only one share for the rest, which on the model left them 9% of a short path and nothing of a long one.

`leasegrid lab run writers --machines 12 --rate 200mbit --size 100000 --seconds 5`, once each on a busy machine. Cells are alone, then beside four joins.

| | Before | After |
|---|--:|--:|
| Updates of rows up to 32 kB, 640 a second: p50 and p99, ms | 14, 69; 30, 98 | 9, 41; 14, 63 |
| `COPY` into an empty table, MB/s | 9.7; 0.9 | 10.3; 10.6 |
| `COPY` into a table with rows | 6.2; 1.5 | 6.2; 4.0 |

A later build, on quiet cores, gave 7, 26; 10, 29 ms, and 9.6; 8.7 and 6.3; 7.5 MB/s. At a load average of 75 the same build fell behind its schedule, and broke both promises of speed.

Two timers could fail a `COPY` on a slow link. A commit was given up after 40 s whatever its size, which we reproduced at 20 Mbit/s. It now waits longer
for each 256 KiB, while the map shows six live stores. And a segment failed after eight late stores, which we only read in the code. A late store now loses its shard only to one that has
not been tried, and time in which the shard waits for the link is not held against the store.

A third stall came from 50 machines, where one that had lost much of its processor answered nothing on the commit lane for 14 s. Our reading is that its delay
drove the limit to its floor, while that same delay gathered its appends into batches large enough to be paced. The model shows it: with 40 ms of foreign delay, writers got 0.08% of the link and wanted 1.8%.
Each link's writers may now always keep the rate that they lately had unpaced, and get all of it. We did not see the fault again on real machines, with or without that.
