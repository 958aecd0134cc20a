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
| **The kernel's count of stolen time** | Chosen too. A sleeper naps through stalls of a few ms, and this is the figure that we had of the ill machine |

An earlier [replay](where-the-time-goes.md#setting-such-machines-aside-not-built) moved a node every four seconds among 200, with samples of 1 s. So this must last for 15 s, and be twice the worst of five among seven peers.

Under a CPU quota, a node's own work stops it. So a node whose main thread runs half as much again as a peer's is not far behind that peer, and a hot tablet stays where it is.
