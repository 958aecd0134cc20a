# Separate machines, after zones, sets and whole records

## The questions

One machine cannot answer these. It has one page cache, one disk and one clock, and its packets cost a tenth as much.

| Machines | Question |
|--:|---|
| 12 | Is every acknowledged write there after a real power cut of two nodes, of a zone, and of all? Records are now saved in one round, by direct writes |
| 12 and 50 | Do loads and rebuilds get faster with more nodes? Do new nodes fill? |
| 50 | How near is the peak to that of a bare program with the same messages, with and without routing? What does a join do to p99, and what holds the join back? |
| 200 | The same. How long does founding take? Do 50,000 updates a second go on beside joins while two nodes lose power? |

[The manual](../docs/scaling.md) has the answers, but for those on the main job, which are below. Machines had four cores and tunnels in user space. Each figure here is of one run. We had three clusters of 50:

| Cluster | Processor | Cores lost to other tenants under load: mean; worst machine | Build |
|---|---|--:|---|
| A | Family 26 | 0.2 to 0.5; 1.1 to 2.1 | `db210d2b`, with switches that were not kept |
| B | Family 25 | 0.6; 1.6 to 2.2 | `df0c910b` with the fixes below, and two changes to shuffles that were later removed (`10f3cf04`, `93480ce0`) |
| C | Family 25 | 0.5 to 0.9; 2.0 to 2.5 | `cc60bc95` |

## The main job on 50 and 200

This is `leasegrid bench main-job --assistants N` ([performance.md](../docs/performance.md)) at full size, from 15 or 40 more machines, for 8 to 11 s, on `cc60bc95`.
The *floor* is a bare program that only sends and syncs the same messages, on the same machines and without joins. The 50 were the most starved of three such clusters;
brackets hold the other two, on slightly earlier builds. Times are in ms.

| | 50 nodes | 200 nodes | Goal |
|---|--:|--:|---|
| Founding, until healthy | 2.3 s | 6.0 s | Seconds: met |
| Peak a second, without joins | 52,600 (56,300; 70,700) | 139,000 | 350,000 on 200: **missed** |
| The floor's peak | 67,400 (74,600; 99,000) | 218,100 | |
| The ratio of those | 0.78 (0.75; 0.71) | 0.64 | 0.95: **missed** |
| Peak with `--route` | 98,700 (87,700; 87,000) | 78,700 | |
| Its ratio to the floor's peak | 1.46 (1.18; 0.88) | 0.36 | 1.3: met once on 50, **missed** on 200 |
| The floor's peak with routing | 123,200 (125,300; 165,300) | 329,100 | |
| At 500 a second a node, beside a join: p50; p99 | 860; 4,751, and it served only 89% | 80; 676 | |
| The floor's there | 77; 280 | 58; 232 | |
| The ratio of their p99s | 17 (3.8; 5.5) | 2.9 | 1.2: **missed** |
| Renewal p99 then | 195 (226; 164) | 274 | Under 200: **missed** on 200 |
| A join then; and alone | 5.9; 1.5 s | 12.8; 1.4 s | 70% of its speed at half the peak: **missed** |

At the peak a node sent about 21,000 packets a second, as did the floor, and used under one core. There, 1 to 7% of the updates were refused or failed.
The floor's peaks and the routed ones are what was served of a far higher offered rate.

**Routing did not work on 200 nodes in that build,** where [each read of the routes](bugs/routing_clients_overload_the_leader.md) fetched all tablets' sizes from the leader. Renewal p99 was 692 ms.
[A later run](run-at-full-size.md#the-run-on-200) has the fix.

At 50,000 a second on 200, two nodes of one group lost power. In 50 s, 8 of 2.5 million updates failed, and p99 was 179 ms. Renewal p99 was 422 ms, and joins kept 11% of their speed.

## Power cuts

Twelve nodes in three zones went through four cuts in 100 s, on `2cd1db75` and again on `cc60bc95`. Nothing was lost. Of 600,000 updates, 503 and 1,174 failed.

One run on B did report missing shipments. We had killed the generators of the run before it, and reused their tables. Two ids were missing, both among the last quarter second of that run's inserts,
so we take them for inserts that were never sent. That run's record died with it, so this is not proved. `--reuse` now refuses tables with gaps.

## Joins waited for budgets of 8 kB

Beside 6,000 updates a second on 12 nodes, a join of 0.5 s took 7 to 20, with two cores idle. On A, each node logged its budget once a second.

- A few starved machines saw queues of 11 to 28 ms, and cut their limit to its floor of 8 kB. They had carried 96 to 218 MB/s, so those bytes explained under 0.1 ms of the queue.
- The ration often sat at its floor of 42 kB. That was meant to give 10 MB/s, but went by the bare round trip of 1 ms.

| A, at 25,000 a second | A join alone; beside, s | Updates' p50; p99, ms | Renewal p99 |
|---|--:|--:|--:|
| No join, twice | | 55; 154 and 48; 239 | 123 and 93 |
| As it was | 0.86; 19.8 | 59; 758 | 164 |
| At least 500 kB, and no ration | 0.65; 1.58 | 60; 174 | 167 |
| That, with shares of 56 kB and windows of 128 | 0.54; 1.53 | 55; 171 | 112 |
| That, with at least 2 MB | 0.43; 0.98 | 55; 174 | 110 |

So holding back gained the updates nothing. We had expected large shares to matter, since these tunnels cost by the packet, and they did not.
A fixed floor would ruin thin links. Now the floor is what the best rate carries in a quarter of the queue, up to 2 ms, and it is given up when all packets queue for 20 ms.
[We once rejected](separate-machines.md) a floor by the best rate as unbounded. These two bounds answer that. The ration's floor now counts the queues.

| A join alone; beside, s | Before | After |
|---|--:|--:|
| B, at 25,000 a second, on the same tables | 1.71; 20.6 and 1.26; 30.5 | 0.89; 4.8, with the changes to shuffles |
| Updates' p99 there, ms | 1,155 and 1,122 | 934 |
| C, likewise | | 1.54; 5.9 |
| 12 nodes, through the power cuts, with 5 and then 2 million shipments | 0.52; 7.1 | 0.36; 2.1 |

The two changes were not timed apart, nor on shaped links. Joins still keep only a quarter of their speed on 50 machines, and a ninth on 200. We did not log budgets there.

## A rebuild waited for the emptiest store

On A, the rebuild of 15 GB ran at 450 MB/s for ten seconds, and then at 90. One starved machine had taken only a fifth of its share of the load. That made it a spare of nearly all its sets' segments, so
the lot gave it a third of those, and not an eighth. Owners repair in batches, and we infer that soon each waited for it. Any new node would do the same.

An owner now asks the spares for their backlogs, and takes the shortest. On B, with five empty nodes and segments of 4 MiB, 3.1 GB took 5 s. The old build took 60 s for 3.2 GB.
For 35 of those, one empty and starved node wrote 0.6 MB/s, so the budget's floor probably has a share in that gain.

## Packets: nothing gained

| A, saturated | A second | Packets sent for each |
|---|--:|--:|
| As it is, twice | 70,700 and 63,000 | 17.3 and 19.2 |
| Appends and confirmations 3 ms apart | 74,900 | 16.6 |
| Turns of at least 1 ms | 71,600 | 16.0 |
| Both, with turns of 2 ms | 66,800 | 16.2 |
| The floor, without and with such waits | 99,000 and 97,900 | 16.6 and 13.8 |

That is within the noise, and the floor gains nothing either, so we kept none. Our generators receive 7 packets an update, and the floor's 5.8. The rest are probably TCP's own acknowledgements of statements that wait for admission.

## Not solved

- **A starved machine holds up all.** With 9,000 connections, B peaked at 29,200 a second, and with 16,000 at 56,300. At 25,000 without joins, B had a p99 of 1,073 and 520 ms, against the floor's 245. C failed 1.7% of those updates,
  against the floor's 280 ms and no failure. Beside a join, B served 29,600 of 35,000 and C 27,200 of 32,000. We suspect that connections gather in the lines for a few slow owners. C set only one node aside, for 27 s.
  **We did not run an older build on C,** so we cannot rule out that its build is worse. The same build did 100,000 on 200 better machines, with a p99 of 354 ms without joins.
- **Routing on 200.** Owners lost 263 epochs in 30 s, and the leader sent 34 MB/s. `leasegrid.tablets` asks it for every tablet's report, even if the query wants only routes. That is the likely cause, and was not tested.
  On A, inserts all went to one node's connections, and one node's queue could hold up the rest. It did 87,000 with 16,000 connections, and 70,100 with 36,000.
- **Loads with random keys.** Each is checked against all that committed before it, and compaction merges them meanwhile. Fifty sent 10 bytes for each, and their `COPY`s took 19 to 161 s.
- B loaded sorted rows at only 790 MB/s, with its small segments.
