# Sessions in batches

## The problem

Sessions' threads took half of an update's CPU, with a flat profile: no function of ours had 2%. A statement that takes 4 µs in a loop took 15 to 30 in the main job.
Following a pointer past the second-level cache costs 180 to 380 ns on these machines, and one statement passes through the kernel's TCP twice, TLS twice, and all of SQL.
So we guessed that code was being evicted between statements, as well as data.

All figures are from 8 nodes in the 1 Gbit/s lab, on 32 otherwise idle Zen 3 cores, with 4 million rows and 3,072 connections. Settings alternated every 3 s inside one run, twice each.

## Stages

Tokio gave each connection a task, and hides its queue. `threads/src/crowd` is a scheduler of our own. A connection's code is unchanged but for two lines, where it says which
stage it has reached, and lets the rest of its batch catch up. That also replaced the semaphore that kept crowds from standing before renewals. The generator uses it too.

| Saturated, one thread for sessions | Updates a second | Nodes' CPU for each, µs |
|---|--:|--:|
| This scheduler, but each request run straight through | 45,800 | 373 |
| Stages, in batches of 8 | 44,400 | 385 |
| Of 32 | 48,800 | 348 |
| Of 32, without prefetching the next member | 46,800 | 362 |
| Of 128 | 49,700 | 339 |

So stages gain 7 to 9% at the peak. At 25,000 a second they save 3% of the CPU and add 0.5 ms to p50. We chose 64, since a renewal can wait for one batch. We had hoped for a third.

## One thread, and spares

| Threads for sessions | 25,000 a second beside joins: p50, p99 in ms | Their cores then | Peak without joins |
|---|--:|--:|--:|
| One | 17, 60 | 5.5 | 48,200 |
| Two, with half of the connections each | 22, 66 | 7.6 | 58,500 |
| **One, and a spare that joins in when 40 are in line** | 17, 43, in a later run with [the ration](joins-and-the-core-thread.md) | 5.4 | 54,000, on a noisier host, where one thread did 48,000 |

Two half-busy threads have smaller batches, and waited 1.5 cores' worth for a processor, where one waited 0.2. The spare keeps the first row's cost and most of the second's peak.
All of this table was taken with the mistake that [the next entry](joins-and-the-core-thread.md#wrong-guesses) describes, so compare only its first two rows.

## What did not help

| Tried | Result |
|---|---|
| Huge pages for the code, by copying it; and for the heap too (`Try huge pages for the code and the heap`) | 43,400 and 43,500 a second, against 46,500, in separate runs. In a small program they halve a scattered miss |
| Core turns of at least 0.5 or 0.8 ms | No CPU saved, and p50 up by 0.2 and 0.9 ms |
| No naps | p50 1 to 2 ms better in two runs and worse in one, for a core more. They stay |
| A slice of 0.1 ms for busy threads, set from outside | Nothing |
| Moving the lab router's work to other cores with RPS | Worse: p50 17 against 12 ms. The cores chosen may have been seats, so this says little |

The runs with huge pages, and two of those without naps, had the same mistake on both sides. It may have hidden a small gain.

Handing calls and replies between threads in batches was only argued: channels, oneshots and wakers are under 5% of either thread.

## What is left

Of the sessions' thread, the kernel has 46%, SQL and values 11%, TLS and framing 11%, transactions 6% and this scheduler 5%, which includes waiting for its prefetches.
The core thread is 90% busy at 25,000 a second and 65% at 5,000, since shorter turns fill whatever time there is. Nearly half of that is the kernel's, for one read and one write a peer a turn.

An update's latency is hops times turns: at 30,000 a second a local statement takes 1.2 ms, a read 4.9 and a saved write 8.2. p99 is about twice p50 even on a calm
run, because one update in a hundred is a range transfer with more statements, and about as many wait for a held key. So p99 stays under 50 ms only while p50 is under about 21.
The next step that we can see is for the gateway to ask for confirmations beside its request. That would save two of a read's four hops, or about a tenth of an update.

[A later entry](the-gateways-cost.md) changed the last stage, the size of a pass and the work of the spares.

The stages were [later removed](paced-prefetch.md).
