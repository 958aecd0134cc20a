# The owner at full size

## The question

With 10 million rows an update seemed to cost the core threads 220 µs, against 110 with 1 million, and p99 stayed over a second for 15 s after a load, with cores idle. We suspected cold rows,
a few hot owners, and long pauses for flushes and scans. The budget for tablet, lock table, rows, log, store and journal is 27 µs ([roofline.md](roofline.md)).

All runs had 8 nodes of two threads on 22 cores of a shared Zen 5 machine, 3,072 connections and loopback. The host's speed varied by up to two times. So we compare shares of profiles,
or switch settings every second inside one run.

## What it was

| Suspect | Finding |
|---|---|
| The size of the table | Little. Saturated, in consecutive runs after this work: 24,000 a second with 1 million rows, 22,100 with 10 million, and 21,700 beside joins. Decoding cold rows is 4 to 5% of the core thread |
| Uneven owners | Only for the first seconds. After that the busiest core thread has 1.1 to 1.2 times the mean |
| Flushes, checkpoints and scrubs on the core thread | About 1% of its samples together. We did not time single turns |
| The 15 s | A backlog. For 3 or 4 s the cluster did a quarter less, with the hot range on two nodes and every file being copied. An open loop near the peak takes long to make that up. At 20,000 a second, p99 was 113, 52 and 27 ms in the first three seconds |
| Idle cores | **Core threads ran 58% of the time and waited for a core 28% of it, while 6 of the 22 were idle.** At 24,000 a second, p99 was 22 to 25 ms in seconds when they waited 11%, and over 100 at 22%. That is a matter of [threads](threads.md) |

We did not reproduce the two figures. A core thread's time for each update is no measure below the peak: it was about 60% busy at 20,000 a second and at 27,000, since shorter turns fill whatever time there is.

The start is shorter now ([sudden-load.md](sudden-load.md), [two-reads.md](two-reads.md)), but a saturated run still takes 3 s to reach its rate.

## Where the owner's time goes

A hundred instructions had half of these crates' samples, and those that we looked up were first touches of some data. A miss costs 160 to 420 ns here. So the work is to remove misses, or to overlap them.

| Change | Gain alone | How it was seen | Kept |
|---|---|---|---|
| Stores check appends on the journal's thread | The store fell from 11.9 to 5.4% of the core thread. The work moved, and did not shrink | Call graphs of two runs | Yes |
| Fences look back over hashes, 28 to a line | The look back was the hottest instruction, and grew with latency. Its first miss remains | Not measured apart from the move | Yes |
| That thread prefetches its batch's tablets | 21% of its time outside the kernel, about 5 µs | Switched | Yes |
| The journal's file stays open | 220 to 171 µs a write | A small program, six at once | Yes |
| The row cache is a ring with an index of one line a key | Rows fell from 8.1 to 6.5% of the core thread | Call graphs of two runs | Yes |
| A log chooses its stores anew only if one is late | Under 1%, by the functions' shares before | Not measured | Yes |
| A turn's requests are decoded first, then their rows prefetched, then run tablet by tablet | 1 to 2% of the core thread | Switched | No |
| Prefetching due jobs and answered logs | None: 81.9 against 81.7, as a percentage of the sessions' time | Switched | No |
| Huge pages for the heap and the code | At most 7% of the core thread's own code, none for sessions, and a quarter more memory | Some nodes of one cluster had them | No |
| Direct writes of the journal | 162 against 171 µs | The small program | No |

We expected the most from stages, which suit the sessions. But a turn brings an owner only about a dozen requests, of six kinds and for as many tablets, and their misses are in each tablet's own
maps. We also expected more from huge pages, which halve a miss in a small program.

These crates went from 52 to 44% of the core thread, or from 96 µs an update at 26,400 a second to 79 at 24,000. The journal's thread took 40 µs in the first run and 60 in the second, which had smaller
batches and was before its prefetching. **So the core thread was relieved, but the sum did not measurably fall, and is about five times the budget.** Over half of the journal's part is the kernel's.
No line of ours is now over about 1% of the core thread. What is left to try is larger: one log for each owner in place of one for each tablet. It would make a turn's append one record, and a store's work
one tablet's. It changes takeover, trimming and the stored format, and we did not begin it.

The ring had a bug that only a table of resident sizes showed: Rust fills a vector of zeroed arrays that are longer than 16, so every node began with 128 MiB more.

## Latency

| An update waits for | Syncs in sequence | Confirmations | Client round trips |
|---|--:|--:|--:|
| Explicit: acquire, read, write | 2 | 1 | 3 |
| `FOR UPDATE` | 1 | 1 | 4 |

These are the least that the rules allow: a token is logged before it is shown, and each read needs authority. With one client, a statement that stays at the gateway took 0.24 ms, a confirmed one 1.1 and a saved one 2.2.
Six bare writers syncing this disk at once took 0.73 ms, and one alone 0.24. The rest is about seven wake-ups of idle cores. With 64 clients the three took 0.7, 2.0 and 4.2 ms. We made none of them measurably shorter.

**There was one more sync, for a tablet that had been unused for a second:** its ceiling had lapsed. With 40 TB that is most cold tablets, and so about a tenth of all updates, by count. A node that serves over 1,000 requests a
second now keeps ceilings ahead for 10 s after a tablet's last use, at two small records a second each. A quiet node does not, since those writes would delay a lone client as often as they helped.

**A release still waits for its sync.** If it did not, a failover could bring back a lease whose holder was told that it had ended, and its token would write again. The update's own answer does not wait for it.

**Gathering** was suspected of the worse p99. At 24,000 a second, with 500 probing updates a second beside it, and 7 s of each setting:

| A busy store's next write waits | Journal threads, cores | A probe's p50, p90, p99 in ms |
|---|--:|--:|
| Not at all | 1.75 | 5.3, 14.9, 31 |
| From 8 MiB a second, by the runtime's timer | 1.48 | 5.9, 15.0, 31 |
| The same, by its thread's own sleep | 1.70 | 5.9, 12.3, 21 |
| From 3 MiB, likewise | 1.38 | 5.7, 12.1, 35 |

So it costs about 0.5 ms, and the tail is not its doing. The timer rounded up and then waited for the core thread's turn, which is why it began far below its stated rate. It is now the thread's own sleep, from 4 MiB.

## A second look

The aim was no allocation or boxed job for a request. A call graph with 4 million rows showed that to be the wrong aim. Tablet, lock table, rows, segments and values were 31% of the core
thread, and the allocator under them about 0.6%. Searches of B-trees were 5.3%, all of it waiting for memory. So jobs stay boxed, and requests keep their vectors.

The shares are of the core thread, in two call graphs of about 5,000 samples. The machine was overloaded and the rates differed, so they show only what has gone. None was timed alone.

| Change | Before | After |
|---|--:|--:|
| A memtable has a Bloom filter, so a cold key searches none | 0.7% | Under 0.1% |
| A lease looks for its row's last deletion only in memtables that have deletions | 0.4% | Under 0.1% |
| A job that has run keeps only its answer. The rest is freed warm, and not a round trip later | 1.1% | 0.8% |
| The next deadline is not sought in an empty tree | 0.2% | Under 0.1% |
| An answer carries the clock's latest value, not a new reading, and old values are not written to it | Not seen apart | |
| A window's best cut is sought at its median only | 0.4% with the sort | Not seen apart |
| A split walks each memtable once, not once for each piece | Argued: up to 32 walks | |

That is about 2% of the core thread, and the crates' sum did not measurably fall: 30%, with more cold rows decoded there. **The owner is still far from its budget.** What is left is the outcomes'
trees at 1%, the lock table's at 1%, cold rows at 4%, and first touches of each tablet's state.
