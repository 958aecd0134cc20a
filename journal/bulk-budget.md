# The bulk budget finds the link's rate from delay

## The problem

Lanes reorder only bytes that are still in our process. When 64 workers send to one node, the queue is in the switch,
and a renewal waits there whatever its lane. Credits do not help: their sum is sized for memory, and is far more than a
link holds. So each node limits its bulk bytes in flight. The right limit depends on the link, which nobody tells us.

## Options

All are built, behind the `lab-switches` feature (`LEASEGRID_LAB_WITHOUT`, `LEASEGRID_LAB_BUDGET`). Cells are renewal
p99 in ms, and link use. `lab flood incast`, 64 to 1, 6 to 8 s each, on a 4-core virtual machine. The fixed budgets ran
before the last change below, which raised link use at 1 Gbit/s.

| | 100 Mbit/s | The same, 5 ms queue | 1 Gbit/s | The same, 5 ms queue | 1 Gbit/s, 20 ms round trip |
|---|---|---|---|---|---|
| **Adaptive** | 7.8, 100% | 17, 90% | 9.2, 96% | 6.1, 100% | 29, 98% (on the 32-core host) |
| Fixed, 32 KiB | 4.9, 100% | | 2.8, 36% | | 23, 2% |
| Fixed, 256 KiB | 26, 100% | | 5.9, 85% | | 23, 11% |
| No budget | 75, 100% | unanswered | 132, 100% | 244, 100% | |
| No lanes (one queue, with the budget) | unanswered | unanswered | 617, 99% | 621, 99% | |

A fixed budget is as good as the adaptive one on the link that it fits, and on no other. Without a budget, deep queues
stayed under 200 ms, because the credit pool caps what is in flight; shallow ones overflowed, and renewals waited for
retransmissions. Switching credits off changed nothing here, since these consumers keep up.

The whole database, 8 nodes on the same machine, shows the same:

| Scenario | Default | Switched off |
|---|---|---|
| `shuffle-flood`, 100 Mbit/s: renewal p99 during joins | 38 ms | Budget: 404 ms. Lanes: the load failed with `40003`. Both: a healthy node was declared down, and the join failed |
| `slow-coordinator`, a 500 MB result: most growth of a node | 103 MiB | Credits: 458 MiB |

We repeated the comparison after the changes below, on a busy 32-core host. The floods ran under `chrt -r 1`.

| Renewal p99 in ms, 64 to 1 | 100 Mbit/s, 5 ms queue | 1 Gbit/s, 5 ms queue | 1 Gbit/s, 500 ms queue |
|---|--:|--:|--:|
| Default | 6 | 4 | 4 |
| No budget | unanswered | 261 | 128 |
| No lanes | unanswered | 621 | 755 |
| No credits | 6 | 4 | 8 |

In `shuffle-flood --size 40000 --rate 100mbit`, renewal p99 during joins was 13 ms by default and 5,070 ms with no budget. With no
lanes, a healthy node was declared down and the join failed. In `slow-coordinator`, a node grew by 177 MiB, and by 524 with no credits.
A first try of these ran beside our own real-time floods, where even the default broke the promise (3,365 ms, and 241 when idle;
275 ms with 12 nodes on 4 machines), so we repeated them without the floods.

[transport-task.md](transport-task.md) compares QUIC.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| At 20 ms, an empty link showed 4 ms of queueing, and bulk got 2 to 4% of it | The host's default was BBR. Switching a connected socket to cubic left its pacing on | Choose cubic before connecting |
| All to all at 1 Gbit/s: a 900 kB limit and p99 of 13 ms | Shares of 128 KiB, and a peak rate measured over 2 ms, which took bursts for the link | Shares of 250 µs of the rate, measured over 10 ms; p99 8 ms. A target of 1.5 ms for 2 then gave 5 ms |
| All to all at 100 Mbit/s and 20 ms: 63% use | Shares left in clumps, so the queue reached its target while the link had gaps | Spread them over the round trip; 90%. We first blamed the ceiling on growth, and raising it changed nothing |
| 64 to 1 at 100 Mbit/s overflowed a 5 ms queue | The first round trip was timed amid 64 TLS handshakes, so 2.5 ms of queue passed for path | Keep timing the path, along with other messages. Drops fell but did not end |
| 64 to 1 at 1 Gbit/s on a busy host: 25 to 47% use | Even shares were so small that the receiver spent its time on system calls. Its own lateness looked like a queue, and shrank them further | Few, large shares on short paths; 78 to 100% |
| All to all at 20 ms: p50 at idle, but p99 11 to 20 ms above it | Cubic leaves slow start early, and then grows only while bytes wait in the socket, with renewals behind them | Reno; p99 34 → 27 ms at 1 Gbit/s. We first blamed the budget's growth, and slowing it changed nothing |
| Uncapped, 1 to 64: p99 of 58 ms | One turn wrote 128 KiB to each of 64 peers | At most 256 KiB of bulk a turn; 9 ms |
| 64 to 1 at 1 Gbit/s and 20 ms: p99 of 45 ms, on a link 79% used | Each sender saw only a trickle, and cut its grant into 2.7 kB writes. And one thread of the lab delayed all the hub's replies | Bursts of at least 8.4 kB gave 39 ms, and spreading that delay line gave 25 |
| Uncapped at 20 ms: p50 of 48 ms with no forward queue | The lab's delay line, which ran every receiver's TCP stack on its one thread | Spread that work with RPS |

Each flow also has a window of its own, which shrinks when its delay is far above the median. That was argued from the
case of one lossy path among healthy ones, and not measured alone.

## Waiting for a processor is not a queue

The delay first included the time that a receiver waited for a core, and on an oversubscribed host all to all fell to 38% of
1 Gbit/s. Now the kernel stamps each arrival, and the wait after that is taken off. Taking all of it off would leave nothing to
slow bulk on a link faster than the node's thread, so time spent behind other bytes still counts. Nodes that wait also send in
bursts, so their usual wait is added to the target.

## Tuning on a model

A sweep of 18 settings in the lab told us almost nothing. We had given each lab 4 to 12 cores, its delay lines used them up, and
every setting left links half empty. That also explains most of the first grid's misses, when 30 of 45 cases met the goal.
So we ran the real budgets over modelled links (`pacing/tests.rs`), and kept the model as a test. Cells are all-to-all
renewal p99 above the round trip in ms, and link use.

| | 100 Mbit/s, 2 ms | 1 Gbit/s, 2 ms | 1 Gbit/s, 20 ms | 1 Gbit/s, nodes run every 4 ms |
|---|---|---|---|---|
| Median delay, a ceiling of 2 round trips | 9.6, 95% | 6.2, 88% | 7.5, 80% | 12, 84% |
| Upper quartile, a ceiling of 1.2, half the fairness term | 5.7, 83%* | 3.6, 95%* | 5.0, 81%* | 4, 32%* |
| **The same, with the wait added to the target** | 6.1, 97% | 3.8, 97% | 5.2, 83% | 12, 84% |

\* Bulk bytes only, which reads about 14 points lower at 100 Mbit/s and 1 lower at 1 Gbit/s. That row also had a lower gain near the
target, which made no clear difference and was dropped.

The lab's delay lines then went wrong the other way. Ticking every 100 µs made eight busy lines cheap, but four labs of 65 nearly
idle ones took every core, and idle renewals took 100 ms. Now only a busy line ticks.

## What is still wrong

Reno recovers slowly from a loss on a long, fast path. With 1% loss at 20 ms, all to all uses 13 to 21% of 100 Mbit/s. With cubic, on
another machine, it used 26%.

## A serving node gave up most of its link

While a node served updates, its target fell to 0.4 ms and also lost the allowance for waiting on the thread. A busy node's turns are 1 to 4 ms
long, so its own bursts passed for a queue, and the limit fell to its floor just when joins and updates ran together. No test set this mode.

On the link model, all to all at 1 Gbit/s. Cells are the part of the link used, and a small call's p99 above the round trip in ms:

| Target, with a turn every | 0.05 ms | 0.5 ms | 1 ms | 2 ms | 4 ms |
|---|--:|--:|--:|--:|--:|
| 0.4 ms, as it was | 82%, 1.4 | 72%, 2 | 70%, 3 | 57%, 4 | 11%, 8 |
| 0.4 ms and half the wait | 82%, 1.4 | 75%, 2.5 | 75%, 3 | 68%, 6 | 34%, 4 |
| **0.4 ms and the wait** | 83%, 1.4 | 78%, 2.5 | 79%, 4 | 76%, 6 | 57%, 8 |
| 0.4 ms and twice the wait | 83%, 1.5 | 82%, 3 | 84%, 5 | 85%, 8 | 88%, 12 |
| 0.8 ms and the wait | 86%, 2.6 | 85%, 3.5 | 85%, 5 | 83%, 6 | 71%, 8 |
| 1.5 ms and the wait, which is no mode at all | 91%, 4.1 | 92%, 5 | 88%, 7 | 87%, 8 | 84%, 12 |

A join alone uses about 62% of these links, so 70% of its speed needs 44%. The third row is the least that gives that at every length of turn, and
each further millisecond of queue is paid a dozen times by an update. It also leaves the two modes differing in one number.
