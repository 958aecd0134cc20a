# Setting a slow node aside

## The problem

One node of eight that ran a tenth of the time kept its tablets, and 64 clients did 37% as much. A hung disk kept its vote and its place in groups, so losing another zone stopped writes. Each flush waited 2 s
for it, until an index build failed. `status` was healthy. Witnesses only tell [dead from alive](slow-or-dead.md), and give a late node more time on purpose.

## What to measure

The options that were not chosen were argued, not built.

| Option | Verdict |
|---|---|
| Gateways time their requests to each owner | A hot key or a hot tablet looks the same. And a node with no tablets gives no evidence that it has recovered |
| Owners time their appends to each store | A late store is soon sent none, and an idle cluster sends none at all, which is when a hung voter goes unnoticed |
| Witnesses time their pings | It would see a slow link too, but would set a distant zone aside for good |
| The kernel's count of time spent waiting for a core | It misses a stopped process, and time that a hypervisor takes |
| **Each node times its own beats and a probe of its disk, and others compare** | Chosen. The work is the same on every node, with or without tablets |

An owner whose thread is full is late too, and its load would follow its tablets to the next node. So lateness counts only while the thread runs for under a fifth of the time.
The probe has a thread of its own for the same reason, and a directory of its own, so that its sync waits for no other file. It costs each node two syncs and a read every 2 s.

The samples stay at the node, so a new leader judges at once. That matters when the hung disk is the leader's: it hangs on its own verdict, falls silent, and is replaced.

## What to do with it

| Option | Verdict |
|---|---|
| Declare it down, or have it exit | Its transactions would fail, and a disk that all nodes share would end them all |
| Drain it | That moves all its shards, for what may pass in a minute |
| Leave it out of every group | Eight nodes would have groups of seven, which cannot save a handover after two more failures |
| **A live state that is not `Up`, and last choice everywhere** | Chosen. Balancing, voters, workers and placement already chose only among nodes that are up |

Sessions at the node are left alone. To end them would make a wrong verdict cost errors, where now it costs a few moves.

## Wrong verdicts

We logged every verdict during 113 cluster tests, on 32 cores at a load average of 60 to 100. There was one, for a node that had been 24 to 310 ms late for 3.5 s, and it was taken back. No test failed.
Lateness must now last for 5 s.

We then logged every sample of 197 clusters in cluster, fault and client tests and under overload: 7.4 hours of node time, at a load average of 140 to 220. Replayed, they give:

| Samples in a row | 2 | 3 | 4 | **5** |
|---|--:|--:|--:|--:|
| Nodes set aside | 4 | 0 | 0 | 0 |
| Nearest lateness, as a part of the limit | 24 | 0.41 | 0.38 | 0.38 |
| Nearest disk | 1.06 | 0.36 | 0.31 | 0.23 |

So a crowded machine makes all its nodes late alike. The one wrong verdict did not recur, and we infer that its thread waited for something of its own, such as a lock that a thread of idle priority held.
After a late sample, a node therefore starts a thread that only sleeps, and the next sample counts only if that was late too. With 110 ms added to each of its polls, a node was set aside without this, and is not with it.
One that ran a tenth of the time lost its tablets after 5.6 and 9.4 s on that machine. The price is that a node stays up if only its main thread is starved.

## What the simulator found

In a cluster of six with a hung disk, no handover can be saved. The balancer now leaves the tablets where they are, and there the ordeal lets a node with a slow or hung disk keep its tablets.

## Measurements

This is one run of `leasegrid lab run slow-node --size 1000000 --updates 10000 --seconds 5`, on a release build and an idle 32-core machine. Clients use the seven sound nodes, and one join runs throughout.

| | Before | With the node set aside |
|---|--:|--:|
| Update p99 at 10,000 a second, ms | 50 | 34 |
| Peak, updates a second | 26,800 | 31,300 |
| A join, s | 0.39 | 0.60 |

The node had no tablets after 6.1 s, and p99 was 1.5 s until then. It had some back 21 s after it recovered.
The higher peak is no gain of this design. We infer that the others took the cores that the slow node and the slower join left, so on separate machines expect seven eighths. **Joins miss the goal of 90%,** perhaps since they rebuild an eighth of their reads.
