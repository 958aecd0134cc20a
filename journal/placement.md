# Segments lie on sets of nine

## The problem

Segments went to their owner's group. After a sorted load, 24 disks held 195 to 968 MB. New nodes got nothing, and a wiped one got 14% back.
Seven neighbours sent 80% of a rebuild, whatever the cluster's size, so 300 GB would take about an hour.

## Options

All were built. Commit `caf0e2a7` selects them with `LEASEGRID_SETS`. Its ring has the new balancing, so that only the shape differs.
The first three rows are counted from the real sets of 200 nodes, with the logs' groups. The others are single runs of `lab run placement` on 24 nodes, with 55 MB each, at 50 Mbit/s and a load average near 120.

| | Ring of eight | Twelve sets of six; the new member decodes | The same; survivors decode in turn | **Seven sets of nine** |
|---|--:|--:|--:|--:|
| Three simultaneous losses are fatal | 0.32% | 0.93% | 0.93% | 1.31% |
| Busiest link in a rebuild, of the lost bytes | 50% | 33% | 8.3% | 7.1% |
| Losses by independent failures: the first row times the square of the second, against the ring | 1 | 1.3 | 0.08 | 0.08 |
| MB on a node, at rest | 54 to 56 | 49 to 60 | 49 to 59 | 54 to 56 |
| Busiest link, measured | 67% | 80% | 38% | 46% |
| Rebuild | 14.0 s | 14.7 s | 11.2 s | 12.1 s |
| Sent for each byte of a refill | 2.3 | 1.6 | 1.5 | 1.7 |

On 72 nodes the ring's busiest link carried 78% and took 13.9 s, and that of the sets of nine 30% and 9.5 s. These runs polled `status`, which loads the leader's link.
Without that, the sets of nine had 41% on 24 nodes and 22% on 72.

Sets of six have the better odds, but leave no choice: each segment is on all six, so a shard cannot move alone, and disks stay as uneven as chance made them. Every late or full store
also sends a shard outside the set. With nine, each segment has three spares, which are also the rebuild's targets, so no survivor has to decode for another. Three zones get a spare each, and two can take all six shards.

We pay four times the ring's chance for three losses at one instant. Those mostly share a machine or a zone, which placement keeps apart.

## Balancing

| Choice | Why |
|---|---|
| The segment's id picks its set | Tablets that share a segment agree without talking, and a new set takes its share of old data. The price is that growth moves over twice the minimum |
| New segments ignore how full disks are | Argued only. Levels are stale during a long load, and all writers would avoid the same disks |
| Count manifests, not files | A backup keeps moved shards on the old disk for hours. Judged by files, that disk would go on shedding, and be refilled afterwards |
| A permit for each move | Owners that share stale levels all pick the same target. It also gives one place to pace a new node's link |
| A wiped node's shards are rebuilt elsewhere, and it is refilled later | One more copy, but redundancy does not wait for four times its disk to cross one link |
| The source pushes a moved shard | If targets pulled, hundreds of replies would queue in one draining node's memory |

Every move chooses its store in `Segments::place`, so the [proof for a removal](removal.md#after-the-proof) covers it. A permit is checked against the map again there.

## What did not work

- Rebuilding one shard at a time, so that all segments get their fifth first, doubled the jobs after two losses. Only zones and maintenance keep it.
- Rebuilds here took three to four times what the busiest link needs. We blamed the limit of one job an owner, and made it eight segments: 12.9 to 11.1 s on 24 nodes, and 8.8 to 8.6 s on 72. So that was not
  the main cause. The crowded machine may be, with shards of only 128 kB and several syncs for each. That is not shown.
