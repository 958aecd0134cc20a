# One busy node sets the pace of a join

## The problem

At 35,000 updates a second, six of a node's seven links had bulk waiting, its ration averaged 233 kB and its queues 0.13 ms. Yet it moved only 36 MB/s, and joins used 2.5 cores.
The runs are those of [the entry on scans](scans-of-written-tables.md), with the settings changed between joins. Rows are 6 to 9 joins each.

| 35,000 a second | Bulk, MB/s a node | A turn, µs | Updates' p50, p99 in ms | Cores for joins | Cores idle |
|---|--:|--:|--:|--:|--:|
| An even rate on each link, with no steering | 28 | 495 | 16, 41 | 1.9 | 6.8 |
| **As it was** | 36 | 630 | 18, 43 | 2.5 | 6.2 |
| A ration of at least 64 kB | 38 | 665 | 19, 50 | 2.6 | 6.0 |
| A higher even rate | 39 | 599 | 18, 49 | 2.7 | 5.8 |
| At least 128 kB | 43 | 802 | 21, 66 | 2.8 | 5.4 |
| Turns of 1.4 ms | 44 | 742 | 21, 49 | 2.8 | 5.4 |
| A yet higher even rate | 46 | 787 | 22, 68 | 3.3 | 5.1 |
| No ration | 54 | 1,211 | 31, 98 | 3.7 | 4.8 |

All lie on about one curve, so no way of steering is much better than another. One write a turn, shares of 8 kB, messages of 128 KiB, deep buffers and a longer head start
for the probing side each changed a join's time by 6% or less, where one standard error was 4.

## The roofline

Keeping 70% of 0.92 s means 1.31 s, and so 62 MB/s each way at every node, from start to end.

| Limit | At 20,000 a second | At 35,000 | 70% needs |
|---|--:|--:|--:|
| What updates and compaction leave of a link's 125 MB/s | 110 | 93 | 65, with headers |
| Cores idle between joins, less the four that no setting has filled | 8 | 5.5 | About 5 |
| Bulk at which the updates' p99 passes 50 ms, MB/s | About 66 | About 42 | 62, and compaction's |

So the log's whole copies are not the limit: the commit lane takes 18 MB/s at 35,000. **The core thread is.** Turns lengthen as if 72 MB/s would fill it, though copies and encryption are only an eighth of its time.
The rest is the kernel's, and probably what the joins' own threads cost it in shared cores and caches. At 35,000, 70% is out of reach on this machine until updates cost less.

## Grants that are not used

A receiver charges a grant to its limit until the bytes arrive, and grants in turn. A sender that is down to its least ration uses its grants slowly, and so gathers each receiver's whole limit.
These are bulk's part of the links on the model, all to all among eight serving nodes.

| Nodes at the least ration | 0 | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|--:|
| As it was | 63% | 23% | 22% | 22% | 21% |
| Grant to the flow with the least in flight | 63% | 58% | 51% | 38% | 21% |
| Ask each receiver for no more than the ration | 63% | 58% | 51% | 35% | 21% |
| For half of it, while several flows wait | 63% | 58% | 52% | 41% | 21% |
| For a quarter | 63% | 58% | 53% | 41% | 21% |

The first fix also raised a small call's p99 to 12 ms where turns take 4, against the model's bound of 10. The commit "Give a budget's next share to the flow with the least in flight" has it. A quarter lengthened queues on a path of 5 ms.

Free links are no use while producers wait for the slow one, as they do after 1 MiB. So we also let a shuffle's streams share 16 MiB of room, as its consumers do.

## Both lost

The commits "Ask a receiver for no more than the sender's ration lets it use" and "Queue a shuffle's messages in room that its streams share" have them. This run had the cheaper scans.
Cells are the mean of 7 to 9 joins in seconds, the updates' p50, and the median of each join's p99, in ms. The host took up to 1.3 cores, unevenly: 1.1 in the first row at 35,000, and 0.6 in the third at 20,000.

| | 35,000 a second | 20,000 |
|---|--:|--:|
| Asking for all, with room for one message | 2.76; 23, 64 | 1.56; 15, 28 |
| Asking for half the ration, with that room | 2.43; 20, 45 | 1.62; 15, 30 |
| The same with 16 MiB | 2.10; 24, 62 | 1.43; 19, 36 |
| That, and turns of 0.75 ms | 2.35; 22, 53 | 1.50; 18, 40 |
| That, and four times the room | 2.49; 23, 60 | 1.55; 20, 41 |

**They move along the same curve.** The busy node's hold on the others had been keeping their turns short too. Joins may not gain at the cost of the updates' p99, so both were removed.

- **No row is exactly what stays.** Room for one message is worse than a wait at each stream: a join alone took 1.1 to 1.3 s with it, against 0.92 to 0.99 with 16 MiB in the same run's quieter joins. Smaller requests without the room were not timed.
- **They may win on many machines,** where a few starved nodes hold every receiver's limit and cores are to spare. That was not timed apart.
- **Queues of 0.25 ms, not 0.4,** seemed to lower p99 by 13 to 15% at no cost to joins, in this run's fit. That is one to three standard errors, and [earlier fits](the-slowest-updates.md#switches) found 2 to 5%.

## Wrong guesses

- That the ration sat at its floor everywhere. Only a node or two seem to, at any time.
- That an even rate would give more bulk for the same latency. It [lost before](what-joins-wait-for.md), and again.
- That cores or links were what joins lacked. Up to half of their bytes were needless.
