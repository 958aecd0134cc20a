# What joins wait for beside updates

## The problem

At 20,000 updates a second a join took twice its 1.06 s alone, or more, while cores stood idle. We put switches and counters in memory that all nodes shared,
and changed the switches at random between joins of one long run. Figures are for 10 million shipments on 8 nodes in the 1 Gbit/s lab, on 32 quiet cores without AVX-512.
A row is the mean of two or three joins, so differences under a tenth are noise.

| 20,000 a second | A join, s | Updates' p50, p99 in ms | Cores for joins | Threads queued | Cores idle |
|---|--:|--:|--:|--:|--:|
| As it was, in two runs | 2.03; 1.82 | 16, 33; 18, 36 | 6.1; 6.5 | 32; 34 | 5.7; 4.8 |
| Larger credits and queues, and streams read at normal priority | 2.05 | 17, 41 | 6.0 | 33 | 5.2 |
| No ration | 1.82 | 18, 37 | 6.5 | 37 | 5.2 |
| Both, as in all rows below | 1.78 | 20, 47 | 6.5 | 37 | 5.0 |
| Links' queues of 0.8 ms, not 0.4 | 1.87 | 24, 64 | 6.6 | 39 | 4.8 |
| Of 1.5 ms | 1.71 | 29, 72 | 6.8 | 38 | 4.9 |
| Each core thread has a core to itself | 1.90 | 18, 39 | 6.2 | 37 | 4.9 |
| Joins have ten cores to themselves | 1.61 | 27, 59 | 7.0 | 21 | 6.2 |
| Joins at nice 19 | 1.78 | 27, 71 | 7.0 | 22 | 5.6 |
| Three query threads a node, not eight | 1.72 | 25, 77 | 7.5 | 13 | 4.3 |
| Operators yield every 1 ms, not 10 | 1.88 | 21, 53 | 6.9 | 39 | 4.6 |
| Threads never yield | 1.56 | 24, 86 | 6.9 | 38 | 4.6 |
| They give way only after a late signal, by a short sleep | 1.56 | 25, 56 | 7.1 | 33 | 4.6 |

| Suspect | Finding |
|---|---|
| Credits, and the relay that wakes their readers | Innocent. A link was empty for want of credit 1% of the time |
| The ration | It goes by the turns' length, and not by how busy the thread looks. But one stall of 4 ms in a round cut it by a quarter, so it held bulk back 30% of the time while turns took 0.5 ms. At 35,000 a second a join took 4.3 s with it, and 2.8 without |
| Yielding at every signal | It cost joins 12 to 20%. With queues of 1.5 ms, a join took 1.85 s; 1.48 with a yield only after a late signal; and 1.52 with a sleep there |
| The budget | Links had bytes waiting 65% of the time, and carried 72 of 119 MB/s. But a larger budget only made longer queues |
| The idle cores | No class, pinning or number of threads brought them under 4.3. Given ten cores of their own, joins used seven: they wait for cores and for links in turn |

**Joins reach updates mostly through the links' queues.** A millisecond more of queue added 9 ms to p50 and 25 to p99, and gave joins nothing. Whatever made joins quicker also lengthened those queues.

Updates take about 22 MB/s of each link at 20,000 a second, and so about 55 at 50,000. There, a join that fills the links alone can keep little over half its speed, whatever it costs in processor time.

## A rate in place of a window, which lost

A window lets bulk out as arrivals are reported. Turns are uneven, so reports come in bunches, and a window that is large enough to cover the gaps makes a burst after each.
The link model had hidden this, since its turns were even. With uneven ones it gave about what the machine did, so we tried the options there.

This is all to all, with small messages taking 20% of each link. Their times include about 0.25 ms that they have without bulk.

| Option | Bulk's part of the link | A small message's way in ms: mean, p99 |
|---|--:|--:|
| As it was | 43% | 0.50, 1.70 |
| A target of 0.8 ms | 56% | 0.79, 2.42 |
| Shares a third as large | 47% | 0.52, 1.73 |
| The limit spread over the cycle | 43% | 0.50, 1.59 |
| A sender that is told the best rate | 55% | 0.46, 1.16 |
| The limit spread over 4 ms more than the cycle, steered as before | 46% | 0.50, 1.56 |
| The same, with receivers aiming at 1 ms | 61% | 0.81, 2.20 |
| The window, rising a fifth as fast | 43% | 0.45, 1.52 |
| **Spread, rising a fifth as fast, and receivers aiming higher than senders** | 53% | 0.51, 1.28 |

We first kept the window's steering, which was wrong: a window that is too large makes a queue of a fixed length, but a rate that is too high makes one that grows.
Two more failures shaped it. A sender that could not catch up on a whole turn fell under its rate, which lowered its ceiling, down to a quarter of the link. And on a slow link,
the smallest limit was then 2 MB/s, so under 16 MB/s the window rules as before. Writers' bytes are not spread, since a client waits for each.

On the machine it gained nothing, as the table below shows, and it was removed. The model's senders always have bytes waiting, and real ones often wait for a core.
The commit "Send queries' bytes at an even rate while a node serves requests" has it, and the model's uneven turns.

## What it came to

**The goal of 70% is missed.** Three changes stay: a yield only after a late signal, a ration that one stall cannot cut, and [better symbols](join-cpu.md#better-symbols).
Cells are a join's seconds, and the updates' p50 and p99 in ms, again from two or three joins. During the run at 20,000 the host was short of cores, so that column is slow and noisy.

| | 35,000 a second | 20,000 |
|---|--:|--:|
| Before, except that producers wait for the symbols | 3.31; 20, 48 | 3.11; 20, 59 |
| **The three changes** | 2.61; 22, 54 | 2.36; 20, 50 |
| Those and the even rate | 2.77; 22, 52 | 2.61; 21, 73 |
| All four, but yielding at every signal | 2.91; 20, 52 | 2.91; 17, 44 |
| All four, but with the old ration | 3.26; 21, 64 | 2.82; 22, 67 |
| All four, but with no ration | 2.77; 28, 88 | |
| All four, but with the library's symbols | | 2.76; 20, 64 |

One whole run, with all four, had a join of 0.90 s alone. Beside 20,000 a second it took 2.11 s, with a p99 of 36 ms; and beside 30,000 it took 2.44 s, with 56 ms.
Renewals' p99 was 14 and 20 ms. The three changes alone had no whole run.

A join beside updates still takes 11 to 12 core-seconds, and gets 4.5 to 6 cores. To keep 70% it would need nine. So the updates must take fewer, or the join must cost half.
