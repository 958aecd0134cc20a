# The ceiling of joins beside updates

**On 32 Zen 3 cores, 50,000 updates a second and a join at 70% of its speed need 33 cores. No setting of the links' control, the threads or the log's bytes changes that, so none was changed.**

## The problem

Three limits overlap: the links' control, the cores and the bytes. [An earlier trial](late-packets.md#what-holds-joins-back-beside-updates) lifted them at 27,000 a second, and had no profile.
We wanted the ceiling at a higher rate, and the share of the work that each proposed change could remove.

All figures are from a plain release build of `6c18444e` with frame pointers and the switches of `77cd9b9a`: 8 nodes in the 1 Gbit/s lab on a 32-core EPYC (Zen 3), with 3,072 connections.

## Lifting the limits

These are 10 million shipments and 40,000 updates a second. A join alone takes 0.92 s, so 70% is 1.31. *Control* is a fixed budget of 450 kB and no ration, *bytes* is links of 10 Gbit/s, and *cores* is eight for joins alone.
**Each row is one join,** but for one of two. The host kept the cores waiting for 74 s of 156, and a backlog may have passed from one row to the next. So only the large differences count.

| Lifted | A join, s | Updates' p50, p99 in ms | Cores for joins |
|---|--:|--:|--:|
| Nothing | 4.15 | 24, 54 | 2.4 |
| **All three** | 1.92 | 328, 502 | 4.8 |
| All but the control | 2.67; 5.81 | 218, 364 | 1.9 |
| All but the bytes | 2.35 | 248, 458 | 3.5 |
| All but the cores | 5.13 | 29, 130 | 2.2 |
| Only the control | 4.09 | 28, 70 | 2.3 |
| Only the bytes | 3.70 | 33, 146 | 2.7 |

With all three lifted a join keeps 48%, and the updates fall behind. The cores cannot really be lifted here: what joins are given, updates lack. Without them, the other two gain nothing.

## Where the cores go

| Cores | 40,000 a second, 3 to 5 million rows, five runs | 50,000, 10 million, with a backlog |
|---|--:|--:|
| Core threads | 7.7 to 8.0 | 7.8 |
| Sessions and their spares | 8.1 to 8.4 | 9.7 |
| The generator | 5.6 to 5.9 | 6.6 |
| Journals, disks and upkeep | 2.3 to 2.6 | 2.1 |
| **All but joins** | **24** | **26** |
| Joins | 1.6 to 2.4 | 0.2 to 1.1 |
| What joins need for 70%: 8.4 core-seconds in 1.24 s | 6.8 | 6.8 |

The rest is idle, in pieces that [no class or pinning has filled](what-joins-wait-for.md). **Nine of the 24 are calls to send and receive.** A send to a client takes 13 µs, and the main job fixes their number.

These are shares of each kind of thread at 40,000 a second, from 3 s of call graphs. A sample counts for the innermost function of ours, rustls or tokio.

| Thread | In the kernel | Sending | Receiving | The largest of the rest |
|---|--:|--:|--:|---|
| Core | 37% | 24% | 7% | The log's writer 2.0%, sealing 1.8, decoding messages 1.6, the row cache 1.4. Over all of them, copies are 7.0 and ciphers 1.7 |
| Sessions | 44% | 34% | 7% | A connection's loop 2.7%, `epoll` 2.4, the lane 2.0 |
| The generator | 65% | 50% | 10% | `epoll` 3.2% |
| Joins | 28% | | | Decoding text 9.3%, reading files 4.0, hiding old rows 3.8, the search 3.6 |

## What each change could gain

The profile bounds these. None was built.

| Change | At most | Why |
|---|---|---|
| Sealing bulk on the query threads | 1% of the core thread | Sealing is 1.8%, and half of the bytes are bulk. It would also need a record layer of our own |
| [Logging only changed columns](format-6.md#changed-columns) | 0.6% of the core thread, and perhaps 0.2 cores in journals | It saves 11% of the updates' bytes, and what goes by the byte is a tenth of that thread. Ten times the links gave nothing either |
| Always coding | 1.5% of it, before the coding | The same for 29%, and it adds a round of syncs |
| [A compact state for one key](express-lane.md#options-that-were-only-argued) | 1.1 to 1.6 cores | 25 to 35% of the sessions' 4.6 outside the kernel. It is a second implementation of locks and commits |
| Reno in place of BBR for clients | 0.1 cores | In a bare program with 3,000 connections on loopback, a round trip took 19.9 µs against 20.2 |

All together they free about two cores, where joins lack six at 50,000. [The shipped build](shipped-build.md) frees more than that.

These were switched between joins, at 40,000 a second and full size on a quiet host. A join alone took 0.87 s. Cells are medians of two or three joins.
*Open* is no ration, grants to the flow with the least in flight, and deep buffers.

| | A join, s | Updates' p50, p99 in ms |
|---|--:|--:|
| **As it is** | 2.80 | 20, 44 |
| Open | 2.80 | 25, 76 |
| Open, with the core thread's turns paced to 0.7 ms | 2.52 | 24, 50 |
| With the sessions' so paced | 2.52 | 26, 74 |
| With one write to each peer in a turn | 2.51 | 24, 55 |
| With shares of 60 kB | 2.61 | 22, 56 |
| With short slices for journals | 2.83 | 24, 54 |
| With joins kept off the core threads' seats | 2.86 | 24, 62 |
| With no spare that sends | 2.07 | 32, 106 |

Every quicker join costs p99, as [before](one-busy-node.md#both-lost). Pacing freed nothing, since turns beside joins already last that long: the core threads kept 7.8 cores.

## The backlog after loading

This is the updates' p99 in ms, by the second of their arrival, with no warming up.

| Offered; shipments | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 40,000; 5 million | 594 | 573 | 307 | 38 | 45 | 36 | 43 | |
| 40,000; 3 million, the best and worst of four | 803; 741 | 840; 1,147 | 713; 1,081 | 424; 778 | 151; 512 | 42; 252 | 47; 54 | |
| 50,000; 10 million | 893 | 897 | 860 | 807 | 729 | 692 | 610 | 967 |

It is [the sudden load on the newest tablet](sudden-load.md): ten cores stand idle in the first second. Lookups of cold rows then take about 7% of the core threads.
The backlog drains only by what the cluster has to spare, which is 0.3 s a second at 40,000 and nothing at 50,000.

So a p99 that is taken from the third or fifth second on mostly measures that spare capacity, and a few percent of CPU move it tenfold. [One codegen unit](shipped-build.md#optimizing-the-plain-build-too-not-kept) did that to the same code.
That could be all of the difference from 0.5.0. We read the changes to cuts and moves since then and found no new fixed wait, but did not trace the two side by side.

## Two builds on fewer rows

Plain builds of `6c18444e` and `3d8c92a4` took turns three times on an EPYC (Zen 3), by [the usual method](release-figures.md#before-060-against-050) but with `--shipments 3000000`, 8 s at each rate, and 5 s saturated after `--warmup 2`.
No answer was wrong, and no lease was lost. The host was busy during the first pair.

| | `6c18444e` | `3d8c92a4` |
|---|--:|--:|
| 35,000 a second beside joins: p99, ms | 91; 138; 41 | 59; 43; 43 |
| Renewal p99 then, ms | 37; 19; 14 | 20; 14; 40 |
| Joins' speed then, % | 19; 31; 30 | 19; 26; 33 |
| 50,000 a second beside joins: p99, ms | 2,245; 63; 55 | 301; 114; 52 |
| Renewal p99 then, ms | 32; 43; 23 | 23; 93; 15 |
| Joins' speed then, % | 9; 16; 18 | 7; 15; 19 |
| A join alone, s | 0.32; 0.31; 0.32 | 0.33; 0.31; 0.30 |
| Saturated without joins, a second | 45,300; 57,300; 66,400 | 52,600; 61,900; 59,600 |
| CPU for each then, µs | 412; 363; 317 | 380; 327; 344 |
| The host kept the cores waiting, s | 102; 3; 1 | 49; 1; 1 |

The two cannot be told apart. [Runs at full size](release-figures.md#two-later-builds) have replaced these.

## Wrong guesses

- That encryption was what bulk costs the core thread.
- That the disks' threads open files too often. They spent 12% in `open`, but a trace showed few calls. The cost is probably ext4's search for a new inode, which is long where it has no journal and files were just deleted.
