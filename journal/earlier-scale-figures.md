# Figures of scale from earlier builds

These stood in [the manual](../docs/scaling.md) until [the runs of 0.4.0](many-machines-again.md) replaced them. Those on separate machines are from before this version,
on capped links and other hosts, so they cannot be compared with today's.

## Measured on separate machines

Virtual machines of four AMD EPYC cores, one node each, joined by tunnels in user space. Round trips are 1 to 2 ms idle, and each link
is capped at 1 Gbit/s. Processors differ by up to twice, and some lost a core to other tenants. Every figure is of one run of 8 to
40 s, on builds that differ by a few fixes. No run had a wrong answer.

### The main job

`leasegrid bench main-job --assistants N` ([performance.md](../docs/performance.md)) at full size, from 5 to 27 more machines, with 3,000 to 30,000
connections. Except in the marked rows, the tablets had been shaped by a run just before. Times are in ms.

| Nodes | Offered a second | Joins at once, and their speed | p50 | p99 | Renewal p99 |
|--:|--:|---|--:|--:|--:|
| 12 | 4,000, fresh | None | 22 | **38** | 14 |
| 12 | 4,000, fresh | 3, at 56% | 43 | 101 | 70 |
| 12 | 15,000 | 3, at 34% | 70 | 162 | 196 |
| 12 | 20,000 | 3, at 29% | 76 | 279 | 88 |
| 50 | 8,000, fresh | 1, at 68% | 36 | 85 | 53 |
| 50 | 40,000 | None | 74 | 162 | 150 |
| 200 | 20,000 | None | 24 | 52 | 100 |
| 200 | 50,000 | 4, at 32% | 42 | 155 | 135 |
| 200 | 100,000 | None | 148 | 1,868 | **238** |

No rate kept p99 under 50 ms beside joins. At 80,000 on 200 nodes, no join had finished after four minutes, and the run was stopped.

| Nodes | Peak a second | For each core | Of the small cluster's (goal 70%) |
|--:|--:|--:|--:|
| 12 | 20,600, beside a join | 430 | |
| 50 | 57,300 | 290 | 67% |
| 200 | 113,900 | 140 | **33%** |

While a sudden heavy load on one tablet was spread, renewal p99 was up to 514 ms here. Spreading takes about 1.5 s on
eight nodes ([journal](sudden-load.md)); that has not been timed on many.

At each peak a machine sent 18,000 to 20,000 packets a second. About 2.5 of its cores were busy, 0.7 to 1.3 of them in the node, and the core thread
was under half busy. The generators' tunnels were near the same rate, so the peaks may be partly theirs
([journal](separate-machines.md)).

**The joins did not saturate these links.** Alone they used about 30% of them. Capped at 200 Mbit/s, 12 nodes used 55%, and renewal p99 was 55 ms at 3,000 updates a
second. Capped at 100 Mbit/s, 200 nodes did 50,000 with p99 at 254 ms and renewals at 119. [transport.md](../docs/transport.md) has full links.

### Past the peak

On eight nodes of one idle 32-core machine, `leasegrid lab run overload --packets 16000 --size 500000 --seconds 4` peaks at 6,300 to 7,900
updates a second. In five runs no lease was lost. Times are in ms.

| Offered | Of the peak, done | Admitted updates' p99 | Renewal p50; p99 |
|---|--:|--:|--:|
| All that a small pool can send | | | p99 34 to 45 |
| Twice the peak | **78 to 92%** | **475 to 831** | 41 to 51; 83 to 170 |
| Five times | **77 to 96%** | **485 to 1,073** | 35 to 51; 120 to 168 |

The next table is from a build in which a renewal still waited for any of its tablets that was moving. Fifty machines, five million shipments, no joins, and 8 s a row. Two machines lost most of a core to other tenants. Times are in ms, and run
from when an update was sent. No answer was wrong and no long lease was lost.

| Offered a second | Connections | Done a second | Their p50; p99 | Updates refused | Their p50; p99 | Renewal p50; p99 |
|---|--:|--:|--:|--:|--:|--:|
| 22,000 | 6,000 | 21,900 | 47; 177 | None | | 47; **268** |
| All that the pool can send, twice | 6,000 | 37,800 and 31,600 | 69; 492 and 58; 1,556 | None | | 77; **291** and 40; **216** |
| 90,000 | 16,000 | 55,900 | 118; **373** | 7% | 112; 2,769 | 61; **332** |
| 225,000 | 16,000 | 55,600 | 117; **408** | 6% | 111; 5,046 | 79; **228** |

**The speed is kept, but the goals of 200 ms at p99 are missed,** for updates and for renewals. Renewals miss theirs far below the peak
too. One in ninety of the tablets that were opened took over a second.
Most of the excess is not refused, but waits for a connection in the client's own pool: 8 to 10 s here. Refusing all of it would take the
packets that the work needs ([journal](admission-by-delay.md)). This has not been run on 200 machines.

### While two nodes lose power

One join runs, and both nodes are down for the rest of the trial. Only their own clients lost leases.

| Nodes | A second | p99, and in the worst second | Renewal p99 | Updates that failed |
|--:|--:|--:|--:|--:|
| 12 | 15,000 | 1,245; 3,113 | **598** | 98 |
| 50 | 30,000 | 187; 618 | 144 | 52 |
| 200 | 50,000 | 249; 301 | 162 | 12 |

The ten nodes left of 12 were near their peak. Renewals here include those that waited for a takeover.

### 1,000 nodes on 50 machines

They were all up in 9 s, and did 3,000 updates a second on a million shipments for 130 s, beside joins. Meanwhile a machine lost power, one was
paused for 8 s, two were cut off for 8 s, and the first voter's lost power. Every answer was right and every acknowledged write was there. Five updates
failed; p99 was 131 ms, and renewal p99 299 ms with the takeovers. Holders lost 1,000 leases, as many as were held through those five
machines. The benchmark fails the run for 400 of them, since it could still reach the two machines that were cut off.

### Growth with data

Twelve nodes with uncapped links, and rows of 1 kB that hardly compress. The second size fills two thirds of each disk. Figures are medians of the nodes.

| | 14 GB | 130 GB |
|---|--:|--:|
| A node's shards, and their files | 1.7 GB, 730 | 15.7 GB, 5,600 |
| Its tablets | 10 | 33 |
| Private memory after the load; after a restart; after the reads | 70; 18; 320 MiB | 310; 54; 410 MiB |
| All of a killed node's tablets written | 64 ms | 92 ms |
| The same for a paused node | 635 ms | 610 ms |
| Restart of all nodes, with the page cache dropped | 1.3 s | 3.2 s |
| Cold reads after it, about 11,000 a second: p50 / p99 | 8 / 18 ms | 8 / 18 ms |
| Rebuild of a wiped disk | 28 s | 191 s |

## Measured on one machine

Single runs on a quiet 32-core AMD EPYC virtual machine, unless a load average is given.

### 1,000 idle nodes

`scripts/idle-cost target/release/leasegrid 1000 10`. The first start took 4.2 s and a restart 3.0 s, and no node was taken for dead.

| | Median | Sixth highest | Highest | Goal |
|---|--:|--:|--:|--:|
| Percent of a core | 0.29 | 0.36 | **1.42** | 0.5 |
| Private memory, MiB | 5 | 8 | 19 | 25 |
| kB sent a second | 1.4 | 1.4 | 4.0 | Not growing with the cluster |

So at most five nodes use too much CPU, as many as there are voters.

### 200 and 1,000 nodes under load

`RATE=… SIZE=… UPDATES=… scripts/scale PROGRAM NODES SCENARIO` runs a [lab](../docs/lab.md) scenario with 20 nodes on each machine
and round trips of 2 ms. With 1,000 nodes, links have 1 Gbit/s and the main job offers 300 updates a second on 100,000 shipments, which keeps about
22 cores busy. Unless marked, every promise that the scenario checks held.

| | 200 nodes | 1,000 nodes |
|---|---|---|
| `main-job` | 1,000 a second on a million shipments, at 200 Mbit/s. Renewal p99 110 ms; updates p99 129 ms; joins at 93% of their speed; links 51% used | Renewal p99 110 ms; updates p99 151 ms |
| `shuffle-flood` | 200,000 rows at 1 Gbit/s, at a load average of 46 or more. Renewal p99 192 ms beside joins | 50,000 rows. Renewal p99 86 ms beside joins, with the busiest link 52% used |
| `slow-coordinator` | The same conditions. Renewal p99 147 ms; no node grew by over 57 MiB | 50,000 rows. Renewal p99 40 ms; no node grew by over 54 MiB |
| `paused-holder` | Renewal p99 14 ms; every waiter granted within 106 ms of expiry | 32 ms; within 799 ms |
| `partitions` | 500 a second at 200 Mbit/s. No update failed. Holders lost 4,500 of 10,000 leases, since half are cut off for 5 s | No update failed; 5,500 leases |
| `machine-loss` | 500 a second. Full redundancy after 38 s; no healthy node taken for dead. Renewal p99 606 ms, with the takeovers | After 39 s; none; 86 ms |
| `restart` | Healthy in 1.4 s, with 10 dials a node, no node taken for dead and one new log a tablet | 3.8 s, with 6 dials |

At 200 Mbit/s, `shuffle-flood` and `slow-coordinator` on 200 nodes were stopped unfinished after 150 s. In the first, one tablet took 17 s to move
its 50 MB of log. They have not been repeated since nodes that share a machine were given shorter queues.

### Rebuilding and balancing

`leasegrid lab run placement --machines N --size $((N * 36000)) --rate 50mbit -- --segment-kib 512`, once each at a load average near 100. A node with 55 MB of shards dies, and an empty one
then takes its place. Bytes include headers and all other traffic. The times are three to four times what the links allow.

| Nodes | Rebuild | Sent for each byte lost | On the busiest link | Refill, with its 10 s wait | Sent for each byte | MB on a node afterwards |
|--:|--:|--:|--:|--:|--:|--:|
| 24 | 11 s | 4.5 | 0.34 | 30 s | 1.7 | 52 to 56 |
| 72 | 9 s | 4.7 | 0.27 | 20 s | 2.4 | 53 to 56 |

What a rebuild costs the main job has not been timed on an idle machine. One run there, with 24 nodes, 1 Gbit/s links and 8,000 updates a second, was stopped unfinished after 125 s, loading included.

### Tiny tablets

`leasegrid lab run growth -- --split-kib 10 --segment-kib 1` gives 60 MB on eight nodes about the counts that a node would have with 200 GB. At
a load average of 85:

| A node's tablets, and their segments | Memory | Idle CPU | Killed; paused node's tablets written | Restart | Cold reads, p50 / p99 | Rebuild |
|--:|--:|--:|--:|--:|--:|--:|
| 136, 3,750 | 204 MiB | 3.0% | 59; 663 ms | 1.8 s | 0.8 / 9.5 ms | 39 s |

The same has not run to its end on 200 nodes. They have made 11,800 tablets and restarted with them, but with `--split-kib 1` splits come
by the thousand, take over a second each, and outrun the balancer.

### Control with many tablets

One thread's time on a map of 200 nodes, at a load average of 75
(`cargo test --release -p lg-control costs -- --ignored --nocapture`):

| | 25,000 tablets | 125,000 tablets |
|---|--:|--:|
| The encoded map | 3 MB | 19 MB |
| Route one key | 0.7 µs | 1.4 µs |
| Plan one node's takeovers | 3.5 ms | 20 ms |
| Apply them on a node | 0.3 ms | 2.2 ms |
| A new leader's start | 6 ms | 51 ms |
| A round of balancing, on another thread | 37 ms | 286 ms |
