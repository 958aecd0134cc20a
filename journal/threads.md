# How a node uses a large machine

## The problem

With everything on one core thread, 8 nodes saturated at 26,000 leased updates a second while 19 of 32 cores stood idle.
The obvious cure, more nodes, bought almost nothing: 16 reached 22,000 to 29,000 with 23 cores busy. A turn writes to every
peer, a write costs about 20 µs, and 16 nodes have 240 directed links where 8 have 56.

## Options

The main job without joins, saturated, in the lab at 1 Gbit/s on a quiet 32-core machine. One run of each, 3 s long.

| Nodes | Threads in each | 4 million rows | Cores busy | 10 million rows, a later build |
|--:|---|--:|--:|--:|
| 16 | One | 21,800 to 28,900, by setting | 21 to 23 | |
| 12 | One | 24,500 | 18 | |
| 12 | Core, and one for sessions | 38,000 | 28 | |
| 8 | One | 25,900 | 13 | |
| 8 | Core, and one for sessions | 33,400 | 23 | 30,300 |
| 8 | **Core, and two for sessions** | **47,300** | 26 | 37,200 and 38,800 |
| 8 | The same, and one for the transport (`0b4098b`) | | | 32,500 |

One tokio runtime with three shared threads for everything was measured on loopback with 1 million rows, once. It took
`first-version` from 21,800 to 25,800, for 23 cores in place of 12. Threads for sessions took `0d04ae9` from 24,800 to 41,100,
for 22 cores in place of 13. `2717d0d` removed the shared runtime.

A thread for each core with its own tablets was not built. With a connection for each pair of threads it is the 16-node
row. With one for each pair of nodes, every message crosses threads, which is the last row.

## Why we chose

Sessions are half of the work and gain nothing from being together, and only two messages of each request cross to the core
thread. Everything that batches by peer stays on one thread. That thread is the limit again, at about 160 µs an update.

## Seats

They have since been [removed](turns-and-wake-ups.md).

Core threads spent 12 to 15% of their time ready but not running, on a machine that was a fifth idle: the kernel ran what they
woke in their place. Medians of 2 s periods that alternate inside one run, as p50 and p99 in ms:

| 8 nodes on 12 cores, 15,000 a second | Time queued | Latency |
|---|--:|--:|
| Each core thread pinned | 10% | 17, 42 |
| And at nice −15 | 2% | 24, 102 |
| And the disk threads kept off those cores | 8% | 21, 48 |
| And the generator too | under 2% | **12, 30** |

| 8 nodes on 32 cores | No seats | Core thread | All three threads |
|---|--:|--:|--:|
| 25,000 a second beside joins | 29, 243 | 10, 198 | 21, **47** |
| 35,000 beside joins | 68, 144 | 17, 74 | 24, **65** |
| 35,000 without | 17, 70 | 12, 152 | 14, 86 |

Those are three periods each, and the first row began before the machine was quiet. Seats look useful beside joins and not
otherwise. The generator keeps off them too, which an ordinary client on the same machine does not.

## Wrong guesses

- Pinning alone seemed to lift pgbench from 22,000 to 44,000 a second, and we landed it (`38c0525`). Alternated against
  the old build, it gave 3%. The machine had merely gone quiet.
- We added a mailbox for replies to session threads (`2717d0d`), to save a system call for each. Tokio makes none for a
  thread that is awake, as its source shows. Removed in `fdd5dc0`.
- The first full-size run with seats sustained only 16,000 a second, and we blamed the seats. But in a few idle seconds
  between trials, control had gathered the hot range on one node to merge it, and kept it there for 30 s. A local run showed
  33,000 of 48,000 requests a second at one owner. A table now keeps its shape through a pause (`1f5ae2b`).
- The nap once followed the number of requests in flight. Waiters for a hot key count as in flight, so it slowed just the
  hand-overs that they waited for. It now follows the length of the last turn.

## Seats and naps again, with an ordinary generator

The figures for seats above came from a generator that read the nodes' lock files and kept off their cores. Once it no longer did, we measured
again (`Try seats, naps and queries' shares inside one run`): 8 nodes on 32 quiet Zen 3 cores, the 1 Gbit/s lab, 4 million rows, 30,000 updates a
second beside joins, each setting for 6 s in this order, in three runs. A join alone took 0.5 to 0.7 s.

| Setting | p50, ms | p99, ms | A join, s |
|---|--:|--:|--:|
| Seats for all three threads; first after the load, so probably too slow | 207, 55, 59 | 537, 212, 174 | 1.79, 1.45, 1.45 |
| The same, with the budget's old serving mode ([bulk-budget.md](bulk-budget.md)) | 60, 33, 50 | 225, 132, 202 | 2.13, 1.68, 1.48 |
| No seats | 44, 34, 40 | 200, 168, 142 | 1.56, 1.59, 1.65 |
| **A seat for the core thread alone** | 35, 35, 32 | 142, 140, 141 | 1.90, 1.69, 1.75 |
| No seats, no naps | 49, 41, 40 | 211, 150, 162 | 1.80, 2.01, 1.87 |
| No seats, naps of 0.6 ms | 35, 32, 153 | 167, 120, 383 | 1.98, 1.68, 1.94 |
| No seats, queries at nice 10 from the start | 47, 45, 78 | 168, 139, 232 | 1.57, 1.77, 1.88 |
| Seats for all three, and no serving mode in the budget | 89, 70, 151 | 512, 226, 578 | 1.39, 1.39, 1.89 |

Seats for sessions no longer earn their place: with 24 cores taken, an ordinary client shares the other eight with the disks' threads. The core
thread's seat does, by little, and costs joins a tenth. Naps save about 0.6 of 26 cores. Both now have a flag.

We had expected a share of the cores to be what joins lack. It is not: at nice 10 they were no faster, and six or seven cores stood idle in every row.
Taking the budget's serving mode away gave them the most, and doubled the updates' latency. So the old mode's loss on the link model did not show
as much here: the first two rows differ by 0.03 to 0.3 s a join.
