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
| Huge pages for the heap | pgbench 19,800 → 24,600 and 25,800 | No gain seen | Until they proved to cause stalls: see [the-tail.md](the-tail.md) |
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

## A second look: the machine has no cache to speak of

Following random pointers takes 5 ns in 256 kB, 18 ns in 1 MB, and **120 to 130 ns in 4 MB** on these machines. The shared
cache belongs to the neighbours. So whatever falls out of a core's own cache costs a trip to memory, code included, and that
is why the profile is flat: a one-line function such as `LockTable::status` costs 350 ns a call.

Call graphs of one core thread under the main job, with 8 nodes on loopback and sessions still on that thread:

| Work | Share |
|---|--:|
| Writing to clients; the kernel runs the receiver's TCP inside our call | 15% |
| Writing to peers, likewise | 14% |
| Cold lookups | 11% |
| Tablets | 10% |
| SQL; the gateway | 8% each |
| Reading from peers; from clients | 5%; 3% |
| The store; waking its disk thread; the log's writer | 3% each |

An update and its share of other traffic is 5.25 client round trips, 4.25 requests to owners and 2.25 records. At 22,000 a
second each node made about 15,000 writes to clients, 15,000 to peers and 2,000 turns a second. The least possible is the
writes to clients, so half of the writes are the design's, and they shrink only with longer turns or fewer peers.

| Change | Result | Kept |
|---|---|---|
| Sessions on threads of their own | The one large gain: see [threads.md](threads.md) | Yes |
| The transport writes in the turn that read, and drives the log's writer | A hop costs about one turn and not one and a half. Argued; lost in the noise when measured | Yes |
| A store's next request leaves after 0.7 ms, not 2 | p50 and p99 of 12 and 43 ms against 14 and 55 at 20,000 a second on 12 cores; 8 and 20 against 10 and 32 at 16,000. With no wait at all, worse: 27 and 99 against 22 and 68 | Yes |
| Fences checked against recent keys, with no tree | `Fences::allows` 1.0% of all samples → 0.4% | Yes |
| Keys compared as three words; shards coded in whole vectors | `memcmp` and the coder's scalar tail left the profile: 1.2% together | Yes |
| Turns forced to last 0.8 ms | A fifth less CPU, and p50 11 → 35 ms | No |
| Profile-guided and thin link-time optimization | 10% less user time in five alternating runs, so about 6% overall. It needs a second build and a profile that goes stale | No |
| Full link-time optimization | The link had not ended after nine minutes | No |
| Confirmations asked for by the gateway, beside its request | Would save 2 of about 19 hops, but they would no longer batch by tablet. Argued, not built | No |

Settings that can change at run time were alternated every 2 s inside one run, four or five times each, and the table has
the medians. Separate runs on the shared machine differed by a factor of two, which hid every effect.

## Why hot keys stay slow

Under zipf 0.99 one key gets 6.5% of the transactions, so throughput is set by how long its lease is held: two client round
trips, four hops between nodes and an fsync. PostgreSQL has two hops fewer. Handing the key on before the commit is saved
would win, but would show a value that may yet be lost. One-statement updates avoid all this by sharing a record.

Every hop of that hand-over also paid for a nap. On 12 cores, with one thread a node, in pgbench runs of 2 s:

| A second | With naps | Without |
|---|--:|--:|
| zipf, 32 and 64 clients, five runs | 6,700 to 7,100 | 8,700 to 9,700, and once 5,900 |
| The same, with no wait between a store's requests, four runs | 7,000 to 7,600 | 9,600 to 9,900 |
| Uniform, with 64, 256 and 1,024 clients | 14,500; 36,300; 45,700 | 17,600; 41,400; 42,200 |

So a node of one thread now naps only if it has no more than one core.

## A ratio that was too good

One comparison gave 11 to 13 times etcd, where we had had 4. An older etcd, 3.4.16, had come first on the path, and does a third of what 3.5.16 does.
