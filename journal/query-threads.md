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

## A reserve that was not one

That was not enough for a large join. On 8 cores with 16 busy loops, the 5 GB join had not finished after about 4 minutes. We guessed
that its tasks went back to the idle threads every 10 s and stuck there, and made the move to the reserve last for the rest of
the query (0b47589). Two joins of half a second still had not finished after a minute.

So we printed each pool's processor time every 3 s. The tasks were on the reserve, whose threads got 0.15% of a core each, which is an
idle thread's share. The pool starts on first use, its first user is an idle thread, and a new thread inherits that class. It had never
had its priority, and so it cannot have caused the gain above. It now starts before the idle threads do (1a603d0), and a test checks its class.
Beside 64 busy loops on 32 cores, a join of 0.15 s then took 8.5 s, most of it to get off the idle threads, and the next two 2.7 and 2.2 s.

We kept the one-way move, which bounds a query to one stall on each node. A probe on an idle thread, to tell when to go back, was argued
and not built: the reserve's own threads would starve it. A stall is now 500 ms, not 200, since the reserve does take cores from updates.

## One starved thread moved everything

Beside 15,000 updates a second, over 90% of the joins' processor time was spent on the reserve. One thread on a core that a serving thread kept busy was enough to send every
query there for 10 s, where sessions and journals queued behind them. Forbidding the reserve cut the updates' p99 from 79 to 33 ms, but a query on a full machine would then never end.

| Option | Verdict |
|---|---|
| A thread of normal priority that sleeps three quarters of the time | Argued. It is a sure share, but also a cap while cores stand idle |
| **Judge by all background threads, and leave the reserve as soon as a probe finds spare time** | Chosen. A wrong verdict now lasts about 10 ms, so queries may move back |
| **Yield every 0.25 ms on the reserve** | Chosen. The kernel is told of that slice, since a yield forfeits the rest of one |

The reserve has half as many threads as the node's share of cores, so that it cannot itself starve the probe, and nice 5 in place of 10 to make up for that.
The threads' timers also leaked: tokio starts its short-lived blocking threads with the same hook as its workers. A timer is now made on first use, and ends with its thread.
