# Fewer packets, where packets run out

## The problem

On 200 machines [an update sent 51 packets](where-the-time-goes.md), against the floor's 36, and sending took twice the CPU that the node did. About half are appends and confirmations, a packet each way.
At 250 updates a second an owner has nothing to batch. A machine that loses half its time to its host can then hardly carry its share, and all that it sends waits in one queue.

## Options

| Option | Verdict |
|---|---|
| Trust a confirmation for a while | No: it [rests on clock rates](authority.md) |
| A fixed gap between a link's writes | Argued. It costs every cluster that gap at each hop, and would let a weak link pass its trial of pings |
| **An owner's requests leave in rounds, as far apart as confirmations queue** | Chosen. Only an owner's stores get enough messages to gather. A lone request, a large payload and a hot key wait for nothing |
| **Time stamps ride with messages** | Chosen. A path was timed by a ping, whose answer was a packet of its own |
| Rounds twice as far apart, and 40 ms before TCP acknowledges or resends | Tried, below. A lost packet would then cost five times as much |

The queue is a confirmation's time less the path's round trip, so distance starts no rounds. Jitter and waits for a core do. They add half of what they already cost, and at most 12 ms.
Clusters of up to nine nodes have no rounds, since a busy turn there writes to every store anyway.

## In the lab

Quick builds at real-time priority, on a 32-core host whose load was over 100. Switches changed within one cluster, and each run took 4 to 6 s, so times are rough. The main job ran without joins,
and with its 10,000 renewals a second, which weigh far more at these rates than at 50,000. Packets are all that the nodes sent.

| 48 machines | Updates a second | Packets for each |
|---|--:|--:|
| Links without a cap on packets, as before | 4,000 offered | 50 |
| With stamps that ride | 4,000 offered | 47 |
| Saturated, with 3,500 packets a second each, as before | 1,612; 1,778 | 87; 84 |
| **With stamps and rounds** | 2,681; 2,565 | 54; 55 |
| With rounds twice as far apart, and 40 ms | 3,132; 2,630 | 46; 52 |

**The goal of 20 on 48 nodes is not shown.** Its 28 were counted at 20,000 updates a second, which this host could not offer. Where nothing queues, only the stamps save anything.

| 24 machines at 3,600 a second; one carries 70% of its usual packets | Updates' p99, ms | Renewals' p99 | Its confirmations queue for |
|---|--:|--:|--:|
| No cap | 21 | 7 | 0.2 ms |
| As before | 324 | 73 | 27 ms |
| Rounds alone | 78 | 19 | About 7 ms |
| Rounds and stamps | 92 | 21 | About 7 ms |

With all the changes, `lab run ill-machine --machines 24 --updates 3600 --connections 1440 --size 300000` had a renewal p99 of 34 ms and an update p99 of 148, with its data on a tmpfs. An update usually sent 55 packets there.
A run on the host's disk, which other programs had been stalling for seconds, failed 11,886 updates and lost leases. It was as bad before any link was capped.
