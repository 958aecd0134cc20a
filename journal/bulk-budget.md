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

QUIC was not built; [transport-task.md](transport-task.md) has the earlier figures that ruled it out.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| At 20 ms, an empty link showed 4 ms of queueing, and bulk got 2 to 4% of it | The host's default was BBR. Switching a connected socket to cubic left its pacing on | Choose cubic before connecting |
| All to all at 1 Gbit/s: a 900 kB limit and p99 of 13 ms | Shares of 128 KiB, and a peak rate measured over 2 ms, which took bursts for the link | Shares of 250 µs of the rate, measured over 10 ms; p99 8 ms. A target of 1.5 ms for 2 then gave 5 ms |
| All to all at 100 Mbit/s and 20 ms: 63% use | Shares left in clumps, so the queue reached its target while the link had gaps | Spread them over the round trip; 90%. We first blamed the ceiling on growth, and raising it changed nothing |
| 64 to 1 at 100 Mbit/s overflowed a 5 ms queue | The first round trip was timed amid 64 TLS handshakes, so 2.5 ms of queue passed for path | Keep timing the path, along with other messages. Drops fell but did not end |
| 64 to 1 at 1 Gbit/s on a busy host: 25 to 47% use | Even shares were so small that the receiver spent its time on system calls. Its own lateness looked like a queue, and shrank them further | Few, large shares on short paths; 78 to 100% |
| Uncapped at 20 ms: p50 of 48 ms with no forward queue | The lab's delay line, which ran every receiver's TCP stack on its one thread | Spread that work with RPS |

Each flow also has a window of its own, which shrinks when its delay is far above the median. That was argued from the
case of one lossy path among healthy ones, and not measured alone.

## What is still wrong

The delay that we measure includes the time a receiver waits for a core. With the host's 32 cores oversubscribed and
no real-time priority, all to all fell to 38% of 1 Gbit/s. Kernel receive time stamps would separate the two, but then
nothing would slow bulk on a link fast enough to saturate the node's thread. We have not tried it.

## The full grid on an overloaded host

`docs/transport.md` has the grid from an idle 8-core machine. This one is from the 32-core host, under `chrt -r 1`, up to
three cases at a time, while other work kept its load between 100 and 400. Cells are p99 in ms, idle → saturated, and link
use; bold ones miss the goal. Stalls of 300 to 500 ms came only with added delay, and not on the idle machine. We suspect
the host's kernel threads, which carry the delay line's packets at normal priority, but did not confirm it.

| | Link, queue | 0 ms | 2 ms | 20 ms |
|---|---|---|---|---|
| 64 to 1 | 100 Mbit/s, 5 ms | 5 → 9, 100% | 5 → 8, 100% | 23 → 27, 97% |
|  | 100 Mbit/s, 500 ms | 4 → 7, 100% | 5 → 8, 100% | 23 → 27, 97% |
|  | 1 Gbit/s, 5 ms | **2 → 9, 78%** | 6 → 10, 99% | **24 → 45, 96%** |
|  | 1 Gbit/s, 500 ms | **2 → 9, 79%** | 5 → 10, 99% | 23 → 29, 98% |
|  | Uncapped | 2 → 6, 5 Gbit/s | 5 → 14, 7 Gbit/s | **23 → 42, 7 Gbit/s** |
| 1 to 64 | 100 Mbit/s, 5 ms | 2 → 6, 100% | 5 → 8, 100% | 23 → 27, 97% |
|  | 100 Mbit/s, 500 ms | 2 → 6, 100% | 5 → 8, 99% | **23 → 401, 91%** |
|  | 1 Gbit/s, 5 ms | 2 → 7, 99% | 5 → 9, 100% | 23 → 28, 98% |
|  | 1 Gbit/s, 500 ms | 2 → 8, 98% | 6 → 9, 99% | 24 → 31, 97% |
|  | Uncapped | **2 → 17, 9 Gbit/s** | **5 → 65, 5 Gbit/s** | **23 → 46, 5 Gbit/s** |
| All to all | 100 Mbit/s, 5 ms | **2 → 14, 92%** | **5 → 20, 94%** | **23 → 55, 92%** |
|  | 100 Mbit/s, 500 ms | **3 → 24, 91%** | **5 → 19, 95%** | **23 → 45, 92%** |
|  | 1 Gbit/s, 5 ms | 2 → 8, 94% | 5 → 11, 94% | **23 → 40, 90%** |
|  | 1 Gbit/s, 500 ms | 2 → 8, 93% | 5 → 13, 94% | **23 → 35, 91%** |
|  | Uncapped | **2 → 22, 41 Gbit/s** | **5 → 17, 34 Gbit/s** | **23 → 53, 35 Gbit/s** |
