# What joins take from updates

## The problem

At 25,000 updates a second, p50 and p99 were 14 and 28 ms alone, and 26 and 129 beside joins, with six cores idle. Queries already ran in the idle class, and the links' queues were already steered.
Figures are from 8 nodes in the 1 Gbit/s lab on 32 Zen 3 cores, with settings alternated inside one run. Cells are medians of each second's p50 and p99, in ms.

## The idle class is not idle

We logged each time that a busy thread was 8 ms late, and matched that with samples and context switches. Most of those times it had been preempted, for up to 30 ms. A trace of whole
cores, on the shared machine, said by whom: 518 of about 700 ms for core threads were the idle-class threads'. The kernel owes each a little time, pays it when a slice ends, and looks again only at its next tick, 4 ms later. Several can follow each other.

| Option | |
|---|---|
| Keep them off the busy threads' cores | Seats do this for the core thread. They cannot for a client |
| Yield between batches | Argued. A step can take milliseconds |
| **A timer whose signal yields** (`threads/src/courtesy.rs`) | Built. A thread that waited for its core finds the signal pending, and gives the core back at once |

| 25,000 a second, no seats | Latency | Cores for joins |
|---|--:|--:|
| No timer | 24, 87 | 5.4 |
| **Every 1 ms** | 23, 69 | 6.0 |
| Every 0.3 ms | 24, 71 | 6.2 |

Afterwards the idle class had 2 of the 80 ms for which core threads were preempted.

## Bulk lengthens turns

The budget steers the queue on the link. But bulk is also encrypted and copied on the core thread, a quarter of its time during a join. A turn's length goes as 1 / (1 − load), and an update waits for a dozen turns.
Worse, [the budget](full-links.md) counts turns as part of the path, so longer turns allowed more bytes, which made longer turns. We capped the bytes in flight by hand, on a noisy host:

| 25,000 a second | Latency | Joins' MB/s, about |
|---|--:|--:|
| No cap | 63, 183 | 306 |
| 256 kB | 35, 90 | 260 |
| 128 kB | 25, 61 | 220 |
| 64 kB | 18, 43 | 170 |
| 32 kB | 16, 35 | 90 |

A fixed cap would waste fast links on a node with little to do. So `mux/src/ration.rs` steers it by the turns' length, with a floor that is the queries' guaranteed share. Writers are not rationed.

| 30,000 a second, 10 million rows | Latency | All traffic, MB/s |
|---|--:|--:|
| No ration | 26, 61 | 619 |
| Turns of 1.4 ms | 22, 54 | 608 |
| **Of 1 ms** | 19.5, 38 | 603 |
| Of 1 ms, without writing small messages first | 20, 48 | 607 |
| Of 0.7 ms | 18, 39 | 505 |

These are 8 s of each, and flatter us: a whole run's p99 is set by its worst seconds. [release-figures.md](release-figures.md) has whole runs. The ration also costs joins on slow machines: on twelve at 200 Mbit/s they
kept 34% of their speed with it, and 45 to 50% without.

Compaction and repair share the ration, so a rebuild under heavy load may be slower. We have not timed that.

The ration divides the core thread, and cannot make more of it. To give joins 70% at a high rate, bulk must leave that thread or cost less there. A record layer of our own would save about a third of its cost, and we again chose not to own one.

## Seats

| 30,000 a second | First run | Second run, 3 million rows |
|---|--:|--:|
| **For the core thread** | 19.5, 38 | 22, 88 to 112 |
| For sessions too (`Keep sessions on one thread until their line is long, and give it a seat`) | 23, 69 | |
| None | 21, 47 | 21, 63 |

A second seat crowds an ordinary client, and is removed. The first is not proved: each run favours another row. In both, joins had a quarter to a third more cores with it, so it stays. Which cores are seats made no difference.

## Wrong guesses

- For six runs our script pinned one core thread to the core that takes the disk's interrupts, which [an earlier entry](the-tail.md) warns of and the product avoids. That node set the p99 and held every join to its floor,
  and the ration seemed not to respond to its target. The timer's rows had no pinning; the table of caps did, so it shows the shape and not the level.
- We took the cores that stand idle for a lost wake-up. They are what is left when eight core threads are the limit.
- We expected low-numbered cores to draw other threads, and to make bad seats. They did not.
