# Healthy paths while a node fails

A failed store may delay a write by 50 ms, and updates whose gateway and owner are healthy should keep a p99 of 50 ms. We had one
figure for this, the slowest write in the three seconds after a fault. It was 50 to 162 ms, and about 100 with no fault, so it could
not say what the fault had cost. The main job's own p99 says less still: its pool fills with requests for the failed node.

So `lab run failover` now reports the first 0.2 s apart, and runs leased updates that avoid the victim, from pools of their own. For
the profile, a build that was not kept logged every log request over 25 ms with its lane and peer, every late turn of a core thread, every slow
fsync, and each node's load. Each row is one run of six faults at 17,500 updates a second and 3 million rows, on 32 idle cores.

| Design | Slowest other write in the first 0.2 s, ms | At any time | Healthy p99 | Healthy p99 with no fault |
|---|--:|--:|--:|--:|
| As it was | 8 to 101 | 51 to 316 | 52 to 456 | 51 |
| Recovery reads the log on the exchange lane | 11 to 40 | 43 to 510 | 45 to 2,924 | 51 |
| Long replies wait aside; heirs take turns; no huge pages | 7 to 40 | 30 to 77 | 54 to 131 | 58 |
| Long calls too (`a525f26`), but the emptiest node inherits | 8 to 66 | 21 to 66 | 39 to 179 | 43 |
| **The same, and heirs take turns** | 14 to 36 | 22 to 61 | 36 to 53 | 43 |

**The spares were not the problem.** After a pause or a cut, the first 0.2 s is mostly no slower than with no fault. The delays began at the takeover.

**They were on the commit lane, between healthy nodes.** Appends took 100 to 800 ms while confirmations between the same two nodes, their core
threads and their disks were all prompt. Large messages are paced, and each lane was one queue, so one large message held up every grant and
append behind it.

Our first guess was that the large messages were recovery's pages, and we moved them to the exchange lane. The stalls stayed, and
small planned moves now took over 100 ms, we infer behind the joins. What helped was the transport's change for the tail with no fault: large
messages on the commit lane wait aside. That change came with others, so the table does not isolate it.

**One heir took nearly everything.** A tablet went to the member with the fewest, and that was often the node that had just come back. It then read
8.7 MB of logs through its link, and healthy updates had a p99 of 179 ms. Heirs now take turns. This rests on that one fault of six; in the other five the
two rules did alike.

## What remains

- A kill was noticed only after 130 to 160 ms, against 30 to 120 with huge pages. The sockets close that late, we infer because the kernel frees the
  process's memory first. With 10 million rows, a killed owner's keys took 275 to 398 ms.
- For about 0.15 s after that, the survivors take the dead node's clients and open its tablets, and their core threads run 20 to 35 ms late.
  That gives the slowest writes of 50 to 60 ms.
- After a pause the job works off its backlog at full speed on seven nodes. At 21,000 a second and full size, healthy p99 is then 47 to 80 ms, and
  it is 63 with no fault. Noticing a pause sooner would shorten the backlog, at the risk of false takeovers; we did not try it.

Our first full-size runs at 21,000 a second used 1,024 connections, which cannot carry much more than that, so the job ran seconds behind throughout.
Even so, saturated, the 12 faults gave 12 to 30 ms in the first 0.2 s, 28 to 89 at any time, and a healthy p99 of 50 to 69. A rebuild there moved 411 MB in 15 s.

## A second look

We looked for something that healthy paths wait for only while a node is away. `lab run failover --seconds 8 --size 3000000` ran on 8-core virtual
machines, which eight nodes and their clients nearly fill, in a build that left out the joins. Each row is one run, and gives healthy p99 in ms.

| Updates a second | Cold lookups at a silent store | No fault | Killed | Paused |
|--:|---|--:|--:|--:|
| 4,000 | Wait 15 ms, as ever | 99 | 85, 89 | 70, 187 |
| 4,000 | The same | 53 | 62, 75 | 56, 44 |
| 9,000, overloaded | The same | 211 | 182, 175 | 138, 168 |
| 4,000 | Are rebuilt at once | 83 | 75, 82 | 77, 59 |
| 4,000 | The same | 307 | 305, 364 | 245, 293 |
| 9,000 | The same | 105 | 84, 116 | 92, 79 |

Runs differ far more than a fault does, and no run was under 50 ms without one, so this neither meets nor refutes the goal. Rebuilding at once showed no gain, and was removed.
The slowest healthy updates often took 2 to 3 s, the term of a lease held by one of the failed node's clients. Ending that node's transactions at its verdict would free
only the rows without explicit leases, and would make a false alarm dearer; we did not build it.

## At 70% of the highest good rate

One run of `lab run failover --size 1000000 --updates 14000 --seconds 6`, with joins, on an idle 32-core machine, at `63e6a895`. Each fault strikes a node, and then the leader.

| Milliseconds | Goal | No fault | Killed | Paused | Cut off |
|---|--:|--:|--:|--:|--:|
| Healthy p99 | 50 | 32 | 34; 31 | 43; 42 | 36; **53** |
| Slowest update of the failed owner's rows | 1,000 | | 208; 227 | 632; 658 | **1,716**; 636 |

We did not trace the 1.7 s. It may be a row that a client of the failed node had leased, as [with zones](zones.md#why-some-leased-updates-took-3-to-46-s).
