# Which threads a query runs on

All query work used to run under `SCHED_IDLE`, so that a waking core thread takes its core back at once. On a full machine
that starved everything, catalog and status queries included: a join that takes 1.5 s on a quiet machine took 35 s.

| Option | Verdict |
|---|---|
| Nice 10 for all queries | Argued, not measured. The kernel would no longer count a core that runs a join as free when it places a waking thread |
| One pool with a few threads of normal priority | Argued. A starved thread still takes tasks, and holds each until it next runs |
| Raise the starved threads' priority | Leaving `SCHED_IDLE` needs a privilege or a raised limit |
| Choose a pool from the plan's estimates | Estimates are missing for series, sorts and functions, and a long query could not change its mind |
| **Move tasks between pools by what they have used** | Chosen (63a2754) |

A task is a boxed future, so moving it is a matter of spawning it elsewhere between two polls. The thread's
processor clock tells when a query has stopped being small.

We first took a stall to be one poll that lasted ten times its processor time. That often failed: at a load average of 100,
a join of half a second took 7 to 14 s. Most polls are shorter than a time slice, so the waiting lies between them. The thread now
reads its wait for a core from the kernel, at most five times a second. At the same load, 25 such joins then took 1.9 s for the
first and 0.2 to 0.6 s after it.

Each node also had a thread for every core of the machine, each with an allocator arena of its own. With 16 nodes on one machine,
page faults were 4 of a join's 20 processor-seconds. Nodes that share a machine now start twice their share.

## Still open

That was not enough for a large join. On 8 cores with 16 busy loops, the 5 GB join had not finished after about 4 minutes. We
have not confirmed why. We think that a step of 10 to 100 ms takes a starved thread many seconds, and that every task risks one
each time the 10 s run out. The next thing to try is to stay on the reserve until an empty probe runs promptly on an idle thread.
