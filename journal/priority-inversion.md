# The core thread waited for threads of low priority

## The problem

Beside joins, most seconds of a run had a p99 of 35 to 45 ms, and a few had 70 to 165. Those few decided the run. Without joins there were none.
We suspected the owner's own chores, so we logged each request that spent 20 ms at its owner, with what it had waited for; each pause of a tablet; and the
time of a bare sync on the same disk. A watchdog noticed when a core thread's timers were 8 ms late, read its state from `/proc`, and took its stack by a signal.

These are runs of 30 s on 8 nodes and 32 quiet cores, each straight after loading 10 million shipments.

| Updates a second | p99, ms | Core threads asleep on a lock: times; longest, ms | Requests over 40 ms at their owner: saving; behind a holder; tablet paused; fetching rows |
|---|--:|--:|--:|
| 35,000, no joins | 32 | 0 | 0; 41; 142; 0 |
| 25,000 beside joins, in the lab | 48 | 13; 84 | 402; 168; 251; 22 |
| The same | 50 | 15; 61 | 936; 139; 66; 1 |
| 33,000, likewise | 92 | 10; 40 | 40; 538; 416; 2 |

A run has 3.3 to 4.6 million requests. Every node is a store for every tablet and a gateway for an eighth of the clients, so one sleeping core thread holds up most of them.

## What they waited for

| Lock | Its holder | Change |
|---|---|---|
| jemalloc's, of the core thread's own arena | Presumably a query's thread that was freeing a buffer which the transport had received | Threads of low priority have arenas of their own, and neither kind frees the other's blocks (`leasegrid/src/node/allocator.rs`) |
| The queue of the queries' runtime, for up to 187 ms | One of that runtime's threads | Serving threads leave the waking of such tasks to a relay (`threads/src/relay.rs`) |

An idle-class thread loses its core whenever another thread wakes, and also [yields every millisecond](query-threads.md), whatever it holds. It then queues behind all the other such threads.

[the-tail.md](the-tail.md) had met the first cause in one direction, and had senders keep their buffers. That left the other direction, every small block, and the memtables that
were dropped on an upkeep thread. It also left nodes with few cores, which have fewer arenas than threads.

| Option for the allocator | Verdict |
|---|---|
| Have receivers' buffers go back to the transport too | Argued. It cures one more site, and each new message between the two kinds would be another |
| Don't yield inside the allocator | Argued. The kernel preempts there all the same |
| Ask jemalloc for a block's arena | Argued. It is a control call, far too slow for each free |
| **Tell by the address** | Chosen. The lowered arenas map whole regions of 2 MiB, and each free tests one bit |

## What it came to

**Neither change has been timed on a quiet machine,** so we have no figure for what each gains. What we have is from a machine that other work overloaded threefold.

| Build | Sleeps on a lock that the watchdog saw |
|---|---|
| Before | 25 in about 110 s, of up to 282 ms. Three of the five that had stacks were in jemalloc |
| With the arenas | In one run, three in jemalloc, of up to 51 ms, and two on the queries' queue, of up to 187 |
| With both | 4 in 45 s, of up to 8 ms, and none on either lock but for the start of a task |

Two pairs of runs, with both changes off and on, showed nothing: 5 and 0 sleeps without them, and 8 and 2 with. Threads of normal priority then waited up to 400 ms
for a core too, so any holder of any lock would do, and two of the ten were still in jemalloc. The commit "Log long turns and waits of the core thread" has the
watchdog, `scripts/probe` to run it, and `NO_APART=1` to switch both changes off.

## Suspects that were innocent

| Suspect | Finding |
|---|---|
| Flushes and compactions beside the journal's syncs | A bare sync had a p99 of 3.3 to 3.5 ms in every run. In four runs it passed 12 ms in four seconds, and once reached 42 |
| Splits and moves | 145 to 199 pauses a run, nearly all of tablets with few requests. Those of busy ones come in the first 11 s, and held 0.01% of requests for over 40 ms |
| Freezes, checkpoints and rehashing on the core thread | Without joins, two turns in 30 s were over 8 ms, and none over 11 |
| Uneven owners | In a second, the busiest has 1.1 to 1.3 times the mean of requests, and up to 1.5 in a few. One tablet takes all inserts, which are a third of a node's share. But all core threads ran within 3 points of each other |
| Waits for held keys | About 1,000 a run were over 20 ms, and 2,500 at 33,000 a second. They follow the latency, since that is how long a key is held |

## What is left

- Starting a query's task still takes its runtime's lock, and waking a serving task from a query's thread takes the serving runtime's. Both are far rarer than wake-ups of queries.
- `mux`'s senders still keep their buffers, which is now needless.
- A write to a memtable waits for a reader on another thread, for at most 128 keys unless that is preempted.
- The watchdog first used `SIGURG`, which the queries' timers also use. So the stacks of the runs above were lost, and the locks were named on a busy machine.
