# An ill machine

## The problem

On 200 machines at 80% of the peak, updates' p99 was [10 s](run-at-full-size.md). One machine lost 54 to 63% of its time for 20 minutes, and stayed `up`: [lateness does not count](slow-nodes.md) once a node's main thread runs for a fifth of the time.
Nor does a mean of under 12 ms, and a node that stops for 50 ms in every 100 is 12.5 ms late on average.

## What to measure

Those that were not chosen were argued, not built.

| Option | Verdict |
|---|---|
| Count a busy node's lateness if it lasts | Its own work is in it, and in its peers', which must be five times less |
| Count evictions | They come only once saves have stalled for a second, and a hot tablet causes them too |
| **What a thread without work oversleeps** | Chosen. It sees a stopped process and long stalls. It runs only while beats are over 3 ms late |
| The kernel's count of stolen time, from 40% | Built, and taken out: see below |

An earlier [replay](where-the-time-goes.md#setting-such-machines-aside-not-built) moved a node every four seconds among 200, with samples of 1 s. So this must last for 15 s, and be twice the worst of five among seven peers.

Under a CPU quota, a node's own work stops it. So a node whose main thread runs half as much again as a peer's is not far behind that peer, and a hot tablet stays where it is.

## What was shown

All on real processes, on a host with a load average of over 200.

| Case | Before | After |
|---|---|---|
| One of eight nodes stops for 20 ms in every 40, beside 16 writers (`long/busy_node_that_loses_half_its_time_stays_up`) | Still `up` after 45 s | Set aside, and taken back 18 s later, once it ran freely |
| Each node has a fifth of a core, and one hot row's owner is stopped in 410 of 626 periods | Not run | Nobody is set aside |

On 50 machines at 30,000 updates a second, the old build left a node `up` for all of the 47 s in which it stopped for 50 ms in every 100.

`leasegrid lab run starved-machine --machines 9 --packets 4000` relieved the node after 18 s, and lost no lease. Its p99s, of 487 ms before and 438 after, are that host's and mean nothing.

## Stolen time was taken out

The commit "Set aside a busy node whose machine keeps withholding its time" also read `/proc/stat`. Among 50 machines, one or two always lost 40 to 60%, for one to three minutes each. That build set one aside in each of two runs of about four minutes, at 46 and 52%.
But its beats were at most 2 and 7 ms late. In the 10 s before the second verdict it answered none of the 325 slowest requests at owners, of 313,000. We did not check how many tablets it had. So the move had no gain to show, and only stalls that make a node late count now.

## Wrong guess: that an ill node made the 10 s

These are the old build on 50 machines at 52,000 updates a second, 80% of the peak, one run each.

| | Updates' p99, ms | Of those admitted |
|---|--:|--:|
| No node stopped | 1,270 | 438 |
| One stops for 50 ms in every 100 | 385 | 322 |
| The same, through the other nodes | 461 | 346 |
| 15 to 30 s after `drain` of it | 3.7% refused | 412 |

**The stopped node did not raise p99, and draining it did not help.** It had been drained seven minutes before, and may have had few busy tablets. At 30,000 a second, one-row writes had a p99 of 0.08 s before it stopped, 2.6 to 3.2 s for 10 s, and then 0.10 to 0.17.
A p99 of 8 to 10 s did occur there, and came from **a starved generator:** all of it was the wait for a connection, while admitted updates took 247 ms. The 10 s on 200 machines may have been the same.

So **no gain in p99 is measured for this change.** What stays of it treats a busy node that stalls as an idle one was treated already. It keeps its tablets for the first 20 s, and its own clients stay slow.
