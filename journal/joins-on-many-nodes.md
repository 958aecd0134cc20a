# Joins on many nodes

## The problem

On 50 machines a join took [7 times its limit](where-the-time-goes.md#on-a-history-with-50-machines), and filled 45% of the median capped link. With 64 workers such a node has one or two,
where the lab's eight have eight each. So we gave the lab 20 workers on 16 machines, and 15 on 12, and it showed the same.

The host was overloaded: a core thread waited 21 s of 24 for a processor, and times meant nothing. So the nodes ran under `chrt -r 1`, with all query tasks on the prompt threads.
Throwaway switches changed the mechanisms between joins. Times are medians of two to eight joins, without updates.

## Links

Three million shipments in files of the usual size, on 16 machines at 100 Mbit/s. Full links would take 1.04 s.

| | 20 workers, s | 64 workers, s |
|---|--:|--:|
| As it was | 2.40 | 1.92 |
| Even shares | 2.14 | |
| And a backlog of 512 KiB a node at the sender | 1.78 | |
| **And as much room at the receiver** | 1.52; 1.56 | 1.57 |
| Three or six times as much | 1.51 | 1.51 |

- **Shares.** A node with two workers received twice as much. Keys now go to slots, of which each node has as many. Stretches were also dealt in turns of 64, which is even only for its divisors.
- **The backlog.** A stream begins with 32 KiB of credit, so after one message its producer waited for that one receiver, and the node's link stood idle. Such room [lost on eight nodes](one-busy-node.md#both-lost),
  where eight producers keep all streams busy anyway. So it is divided by the producers, and that case hardly changes.
- With a round trip of 2 ms and as much jitter, the three together took the join from 6.3 s to 3.0. The transport's budgets then stood at 33 kB, about half of what that path needs.

## Small files

Two million shipments over a history of four, in segments of 256 KiB, on 12 machines at 100 Mbit/s. Full links would take 0.99 s.

| | A join, s | On the wire, MB |
|---|--:|--:|
| All switches off | 2.26 | 165 |
| All on but the longer stretches | 2.35 | 165 |
| **All on** | 1.53 | 148 |
| Without planning tablets while the sites start | 1.52 | 148 |

**Stretches had 16 keys, and now have 2,048.** A sample of small parts meets many keys twice, which passed for few keys. A leading key's rows lie together, so the twins in the sample tell its rows for each key.

Three changes had no switch, and were not timed apart. Tablets are planned ahead and each by itself, where one round held every deal up until its slowest owner had answered. A deal of small parts has more.
And workers get no summaries in their descriptors, which by our count were over half of 700 bytes for each file.

## Slow nodes

The same tables at 1 Gbit/s, where a join takes 0.32 s and a scan with an aggregate 0.40.

| One node of 12 | Without, s | With, s | Of |
|---|--:|--:|---|
| Runs 4 ms in 12: the scan | 1.13 | 0.60 | Idle sites take its undealt parts |
| The join | 0.74 | 0.70 | The same |
| The join | 0.69 | 0.65 | The roll call, which never named it |
| Sends up to 20 ms late: the join | 0.89 | 0.46 | The roll call, which always named it, and a sample that skips it |
| The same node is the gateway | 1.11 | 1.24 | The same; one join each |

- **Taking parts helps a scan, and hardly a join,** whose slow node still receives its share. So small scans' parts are still listed at the start: to deal them would cost every query a round.
- **The roll call.** Each gateway learnt of a late node by itself, from two looks 0.3 s apart, so short joins through changing gateways never did. Four questions during planning need no memory. They miss a node that runs in bursts longer than they take.
- **A node that turns slow** is left once its recent pace says that catching up would take longer than a new start.

## On an idle host

32 EPYC cores, quick builds of `e28c3a05` and `411da273` in turn, three runs each. The host withheld cores for 82 and 40 s in the new build's first and last.

| | Before | After |
|---|--:|--:|
| `late-packets` on 24 machines: the usual join, s | 0.31; 0.35; 0.34 | 0.39; 0.32; 0.40 |
| With late packets | 0.66; 0.69; 0.62 | **0.39; 0.36; 0.40** |
| `join_waits_for_node_that_turns_slow`: times the usual, where 2.2 is allowed | 2.4; 3.4; 2.7 | 2.1; **2.4**; 2.1 |
| The main job on 8 machines, 4 million shipments: a join alone, s | 0.39; 0.39; 0.40 | 0.37; 0.38; 0.38 |
| Its speed beside 20,000 updates a second, % | 37; 26; 31 | 32; 34; 22 |
| Updates' p99 then, ms | 39; 132; 43 | 44; 36; 37 |
| `writers` on 12 machines: `COPY` into an empty table beside joins, MB/s, of about 9 alone | 3.1; 3.5; 5.4 | Cut off at 45 s; **2.9; 2.2** |

The slow node's script passes only narrowly, and not always, so it stays open. `writers` fails as before, and fuller links may cost its `COPY` more.

## What stands in the way

On 50 machines a join alone now takes 0.90 s, where it took 0.96 to 1.9 on the same data. **That is 3.6 times its limit, so the goal of twice is missed.** Nodes are idle for over 60% of the time.

| Phase | Half done; the last, s | It waits for |
|---|--:|---|
| Located | 0.04 | A ceiling in the map, and then the slowest owner |
| Sampled, on a gateway's first join | 0.08 | Three quarters of 16 owners, and then of 16 stores |
| Started | 0.13; 0.17 | The roll call, a turn, and the slowest site's memory. It was 0.28 |
| Events sent | 0.32; 0.54 | Not traced |
| Shipments sent | 0.68; 0.86 | Probably its one producer a node, which begins only after the events |

In the lab the busiest node stores 17% more than the mean, and headers take 5%. That leaves 1.23 of the 1.47 times. More producers than workers, for a node with cores to spare, is what we would try next.
