# Spreading a sudden load

## The problem

A load that fell on one tablet took 10 to 20 s to spread over a large cluster. The main job does the same to its newest tablet after every load of the tables.

Real clusters on a shared machine were too noisy to show why, so `crates/sim/tests/nodes/sudden_load.rs` runs whole nodes on a paused clock. Clients begin to update one tablet's rows evenly, and
the table gives the share of those rows at the fullest owner. Each row adds to the one above.

| After 2 s | 8 nodes; 0.125 is even | 50 nodes; 0.02 is even |
|---|--:|--:|
| As before: three windows, at most 8 pieces, 4 moves a round | 0.32 | 0.24 |
| Two windows, and up to 32 pieces | 0.14, reached at 1.8 s | 0.22 |
| A first window that may be short, and 32 moves at once from a node with twice its due | 0.20, reached at 1.2 s | 0.07, reached at 1 s |
| No move of a tablet before its first report | 0.17 | 0.048 |
| 1,024 samples in place of 256; six seeds | 0.13 to 0.16 | 0.038 to 0.046 |

On 8 real nodes with 10 million rows, the main job's two hot tablets were cut about 0.6 s after it began, and their pieces had moved 0.8 s later. We have not run it on separate machines.

## Why it was slow

A round of watching, cutting, reporting and moving takes most of a second. The owner cut only a piece for each 2,000 requests a second that it served, and an overloaded owner serves few. So the load was
halved round by round. Now the owner cuts pieces of half its node's *other* load, which is its guess at what any node can take, and one round is usually enough.

## Wrong guesses

- Faster moves first made the result worse. Before its first report a piece weighed nothing, so it was moved to even out bytes, and then had to rest for 5 s on a node that was given busy ones too.
- The test later failed at 0.191 against its bound of 0.1875, after an unrelated change. Pieces are weighed by the samples that cut them, so they look equal whatever they are. More samples fixed it, and the bound stayed.
- It failed again once commits took two rounds: slower clients left too few samples in a window. Every request is now sampled, up to 2,048.

Letting the leader choose the pieces was only argued. It knows the cluster's true average, but would add a report and a wish to each round.

## The cost

The main job now has about 140 tablets after 20 s where it had 125, since some pieces are cut from the cold part of a hot tablet. They merge again later.

## One round, and a quicker one

The main job still began with [a backlog of 0.6 to 0.9 s](the-ceiling-of-joins.md#the-backlog-after-loading). A real cluster's log showed that the first round moved only 13 of 24 pieces.
A node could have 32 moves under way while it had over twice its due, and 4 otherwise. That was judged after each move, so shedding stopped at 2.3 times the mean. Near the cluster's peak no node can serve that,
and the backlog grew for two more rounds. Now a node that begins a round so loaded sheds all its excess in it.

This is the fullest owner's share on the paused clock, with 8 nodes and 512 clients.

| After ms | 200 | 250 | 300 | 400 | 500 |
|---|--:|--:|--:|--:|--:|
| As it was | 1 | 1 | 0.26 | 0.26 | 0.13 |
| Only shedding all in one round | 1 | 1 | 0.13 | 0.13 | 0.13 |
| Only full windows of 50 ms, not 100 | 1 | 0.24 | 0.25 | 0.25 | 0.13 |
| **Both** | 1 | 0.13 | 0.13 | 0.13 | 0.13 |

**A tablet that swamps its node also splits without a flush,** if its log is under 2 MiB and the link carries that in 50 ms. Two windows of such a load make a log that used to be flushed first: six synced files, and
more for a running join's snapshot. Writers could add 2 MiB during that flush, so the longest pause is what it was. The paused clock cannot show this gain, and it was not timed alone.

Then plain builds took turns in the 1 Gbit/s lab on a 32-core EPYC (Zen 3). Each loaded 10 million shipments, and was at once offered 50,000 updates a second beside joins, with `--warmup 0`.
The later build had all three changes, but also cheaper joins and [other trials](the-core-threads-share.md#the-timing-showed-no-gain) that did not move the peak. Cells are p99 in ms, by the second of arrival.

| Build; the host's wait in s | 1 | 2 | 3 | 4 | 5 | 6 | The median second |
|---|--:|--:|--:|--:|--:|--:|--:|
| `a3a542b4`; 75 | 856 | 909 | 819 | 672 | 520 | 371 | 479 |
| The same; 35 | 1,155 | 1,139 | 1,004 | 885 | 741 | 623 | 402 |
| The same; 1 | 950 | 979 | 905 | 774 | 631 | 428 | 78 |
| Later; 152 | 1,188 | 1,499 | 2,007 | 2,040 | 1,876 | 1,688 | 1,786 |
| Later; 2 | 573 | 487 | 315 | 150 | 60 | 48 | 51 |
| Later; 2 | 664 | 606 | 434 | 209 | 48 | 45 | 45 |

On a quiet host the backlog is about a third smaller, and is gone by the fifth second, where it still stood at 428 ms in the sixth. The older build had only one quiet run. On a busy host the later one fell behind, and served 44,900 a second.
**The seconds after the backlog lie around 50 ms, so the least goal is still not shown.**

Cutting a fresh load's tail in advance was only argued. Nothing says which keys will be hot. Halving towards the end would still leave one owner half of any hot tail, and quiet pieces are joined again within 20 s.
