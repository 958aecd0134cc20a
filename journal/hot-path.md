# Where a leased update's time goes

## The problem

The first runs were far from 50,000 a second. On an 8-core virtual machine with 8 nodes, pgbench's `FOR UPDATE` transaction
reached 20,000 a second with 1,024 clients, but only 7,000 with 64, where PostgreSQL with two synchronous standbys did 14,500.

| Clients | A second | Disk writes for each | Context switches for each |
|--:|--:|--:|--:|
| 1 | 500 | 18 | 129 |
| 64 | 7,100 | 2.9 | 15 |
| 256 | 13,900 | 1.1 | 6.1 |
| 1,024 | 19,800 | 0.5 | 3.0 |

Disk writes include the flush requests. Alone, a transaction is 18 messages between nodes and 6 fsyncs: two
requests, a confirmation from two other stores, and five remote shards, each with its reply, besides the client's four
round trips. PostgreSQL needs 4 messages and 3 fsyncs. So the design is cheap only in batches, and with 56 directed links
it takes hundreds of clients to fill them. At 2,000 updates a second the main job already kept 5 of the 8 cores busy.

Saturated, a transaction cost about 130 µs in our code, 85 µs in the kernel for the core threads, 35 µs for fsyncs and 90 µs
in pgbench. The profile is flat: the largest entries are the kernel's wake-ups (5%), `memmove` (2.6%) and the stores' fence
lookups (1.6%). A statement that takes 4 µs in a loop takes several times that here. We read this as cold caches and page
tables. The machines have no performance counters to confirm it.

## What we tried

| Change | On 8 shared cores | On 32 cores | Kept |
|---|---|---|---|
| Huge pages for the heap | pgbench 19,800 → 24,600 and 25,800 | No gain seen | Yes, once a node passes 24 MiB |
| A nap of up to 0.3 ms before waiting, with 400 tasks a turn | pgbench 13,300 → 17,000; main job at 7,000 a second, p50 44 → 22 ms twice | p50 at 2,000 a second **9 → 15 ms** with it, and 11 → 14 ms without; same peak | Only with under two cores a node |
| 400 tasks a turn without the nap | p50 37 ms twice, against 34 and 68 | | No |
| A nap of 1 ms | p50 21 ms, against 14 for 0.3 ms | | No |
| `SCHED_BATCH` for the core threads | No change | | No |
| A turnstile, so that a rush of grants cannot queue ahead of renewals (`1cfc7b6`) | Renewal p99 in the 10,000-lease pause: 146, 156 and 262 ms, against 136 and 228 on an earlier build | | No |

Most of these are one or two runs on machines that vary by tens of percent. The 32-core column is three alternating runs
against `first-version`.

## Wrong guesses

- We expected the nap to help everywhere, and landed it that way (`de9dbcd`). It had only been measured where cores were
  short. On 32 cores it brought no throughput, and latency was worse, so we confined it to crowded machines (`73911df`).
- We then blamed the nap for all of that latency, and said so in the commit. Most of it stayed when the nap was gone. The
  other difference from `first-version` in those runs is that a join sent 234 MB on loopback instead of 127 to 205, because
  it compressed less, and all those bytes pass through the core threads. That is a lead, and is not tested.
- We expected renewals in the stampede to be stuck behind woken sessions. Pacing those changed nothing, because a
  larger cause hid it: see [renewals-in-a-rush.md](renewals-in-a-rush.md).
- For over an hour we blamed builds for a slow 32-core machine. A `taskset` meant for one measurement had pinned the shell
  to 12 cores.

## What is left

One core thread for each node is the limit on a large machine: 8 nodes saturate with 12 of 32 cores busy. Untried: always compressing shuffles; a thread
for each core with its own tablets; submitting the journal's writes from the core thread instead of waking another; sending
clients straight to the owner, which would save two messages of each round; link-time and profile-guided optimization.
