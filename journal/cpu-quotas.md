# CPU quotas

Large queries run in the idle class, which protects renewals from them only while cores are what is short. A container's CPU limit is a quota:
whoever spends it, Linux stops every thread until the next period of 100 ms.

| Option | Why not, or why |
|---|---|
| Fewer query threads than the limit has cores | Nothing is left to take away at one core or less, and compaction has four threads |
| A child control group with a lower quota | A container's groups are read-only |
| Rest between a query's steps | A step can take 10 ms or far more. Kept for the `prompt` threads, which may hold locks that requests need |
| Rest in the handler of the signal that already makes those threads yield each millisecond | Chosen. Serving threads already keep clear of their locks |

Only the last two were built. A thread rests while the process's own clock of processor time is ahead of 80% of the quota, so what requests use comes off
the queries' part. Without a quota nothing changes.

## Numbers

`tests/faults/long/queries_spend_the_cpu_quota.py`: one node with half a core and four endless queries, and 800 renewals through it. Quick builds, alternately,
on a machine with a load of 70 on 32 cores, so the counts say more than the times.

| | Periods stopped, of 104 | Quota used | Renewals' p99, ms |
|---|---|---|---|
| Before | 49, 87, 101 | 82%, 96%, 100% | 43, 49, 50 |
| After | 0, 0, 0 | 67%, 72%, 66% | 13, 8, 6 |

With a limit of two cores, that machine never let either build reach it (48% to 78% used, at most one period stopped), so those runs show nothing.

## What went wrong

The first build changed nothing in most runs: 46 to 101 periods were stopped. We blamed the 5 ms slices that the kernel hands to each core, but a pace of 40% did no better.
A thread's timer started when it was woken, and the first query's thread finds work as it is born. It never slept, so it had no timer, and had not been yielding either.
A timer now also starts at a thread's first step.

Large statements and `COPY` run on the sessions' worker threads, and did not rest: they hold leases, and a batch of renewals is one of them. [Now they do](bugs/copy_spends_the_cpu_quota.md).
