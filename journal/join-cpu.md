# A join's processor time

The goal was to halve the main job's join, and to keep 70% of its speed beside updates. **Both are missed**, the first narrowly on the query threads. Tuning took those from 11.1 core-seconds
to about 9, and [storing text in codes](#codes-from-the-page-to-the-wire) to about 6. The core threads still spend 4.1, and beside 35,000 updates a second the join keeps under 40% of its speed.

Unless stated, figures are for 10 million shipments on 8 nodes in the 1 Gbit/s lab, on a quiet 32-core Zen 3 machine. The join shuffles 2.7 GB, 0.77 GB on the wire.

## The roofline

| Limit | Least | Before |
|---|--:|--:|
| The links: 96 MB a node | 0.8 s | 1.0 s |
| Text, at each loop's speed alone: 1.7 GB of LZ4 at 3 GB/s, 1.7 GB coded at 1.2, and decoded at 3 | 2.5 core-seconds | 3.3 |
| Copies: 1.7 GB from the page cache, and 2 GB into columns, at 8 GB/s | 0.5 | 1.3 |
| 30 million rows packed, joined and summed, at a guessed 30 ns | 0.9 | About 5 |
| The kernel's switches, wake-ups and faults | | 1 |
| The query threads in all | 3.9 | 11.1 |
| The core threads, with the lab's packets and shaping | | 4.2, over half in the kernel |

So a half is within the roofline. But besides the coder no function has over 7%, and the lab's alone time is set by the links.

## What changed

Three alternating runs, of the first six changes together. Every TPC-H answer was the same.

| | Before | After |
|---|--:|--:|
| Query threads, core-seconds | 11.60, 11.10, 11.17 | 9.91, 9.66, 9.56 |
| Core threads | 4.33, 4.24, 4.23 | 4.34, 4.15, 4.06 |
| The join alone, s | 0.99, 1.00, 0.99 | 1.01, 1.00, 0.99 |
| TPC-H at scale 2 on loopback, core-seconds | 22.7, 22.6, 22.8 | 22.0, 21.6, 21.9 |
| The same, s | 1.55, 1.51, 1.53 | 1.49, 1.49, 1.48 |

No change was run alone. Each one's gain is that of its functions, in one profile before and one after, so it is rough.

| Change | Core-seconds saved |
|---|--:|
| Pack and unpack up to eight integers a step, and find their bounds with AVX2 | 0.3 |
| Pair a whole batch at a time while every row has a match, so that manifests are not copied for each scan; choose a table's formula outside the loop | 0.3 for the copies, and 0.2 |
| Read without zeroing the buffer | 0.2 |
| Sum integers with no test for overflow; `strpos` with no call to compare | 0.1; none that shows |
| Prefetch a band's next piece | 0.06 |
| Code text with AVX-512 | None on Zen 3, which lacks it. See below |
| Take short strings as whole blocks | About 0.1, within the noise |
| The scalar coder finds a symbol in one load fewer | Not timed in a join. About 0.3, from its loop |

## The coder

It is a fifth of what is left. These are MB/s on manifests, on one thread.

| Loop | Zen 3, quiet | Zen 5, busy | Size |
|---|--:|--:|--:|
| A slot gives a code, which gives the symbol and its length | 1,200 | 1,100 | 1 |
| The same on 8 stretches | 1,290 | | 1 |
| A slot gives all three: 512, **1,024** and 2,048 slots | 1,510, **1,510**, 1,370 | 1,150 | 1.07, 1.05, 1.03 |
| **1,024 slots, and the best of 256 hash functions** | Not timed | 1,110 | 1 |
| AVX-512, its tables copied by the compiler to a misaligned stack | | 2,060 | 1 |
| **AVX-512** | | 2,440 | 1 |
| The same, matching 16 blocks before following any | | 2,710, but slower on English | 1 |

## Beside updates

At 26,000 a second, before these changes, a join took 2.6 s against 1.0. Its threads ran on 5.8 cores while 20 were queued, and 4.7 cores were idle. **It waits for cores.**
In its busiest stretches 40 to 50 threads were queued and 2 to 3 cores idle, probably in the serving threads' short pauses. It also needs 15 core-seconds and not 11:
about 2 for newer rows, which a join alone afterwards pays too, and most of the rest in the kernel, for being preempted.

After the changes, at 30,000 a second, in single runs of 11 s on a noisy host:

| Option | A join, s |
|---|--:|
| As shipped: yield at each signal, every 1 ms | 2.3 and 2.8 |
| Yield only after a late signal | 2.0 |
| Sleep after a late signal, so that the kernel looks for another core | 2.1 |
| No signals | 2.1 |
| Four threads a node, not eight, and sleeping | 2.9 |
| Nice 10, at 26,000 and before the changes | 2.4 against 2.6, with as many cores idle |

Two other runs, with signals every 3 ms and with four threads, fell behind with the updates, and say nothing. The noise is as large as the differences, so nothing was changed.
Batches of 500 kB of pages, not 192, saved 2% alone, which is also within it.

Keeping 70% means 1.4 s, so about 9 cores at today's cost. The updates must leave them, or the join must cost less.

[what-joins-wait-for.md](what-joins-wait-for.md) has later runs, in which yielding only after a late signal did gain.

## Better symbols

Every cost of text, from the coder to the links, goes by the number of codes. FSST's training ranks a symbol by the bytes that it covers, so it keeps many long ones that overlap.
`columns/src/symbols/refine.rs` starts from that table, and swaps symbols by the codes that they save. These are ratios on 1 MB of each kind, as means of four samples of 32 kB.

| | Manifests | Parcel numbers | Addresses | JSON | English | Rust |
|---|--:|--:|--:|--:|--:|--:|
| The library's table | 2.47 | 1.97 | 3.93 | 3.65 | 1.78 | 1.87 |
| 20 rounds, joining only pairs that fit in eight bytes | 3.01 | 1.98 | 4.12 | 4.56 | 1.86 | 1.99 |
| **8 rounds, with longer pairs cut short at half their gain** | 3.05 | 1.98 | 4.18 | 4.79 | 1.87 | 1.99 |
| The same on 64 kB | 3.07 | 1.99 | 4.22 | 4.88 | 1.88 | 2.00 |
| 20 rounds from an empty table, on 64 kB | 2.97 | 1.95 | 3.86 | 4.38 | 1.91 | 2.04 |

On manifests the scalar coder went from 1.57 to 1.97 GB/s, and the decoder from 5.2 to 6.3, at best on a busy Zen 5. By their shares of a profile, that is 4% of the query threads' time.

While one producer learned the symbols, the others had sent plain text. They now wait. On a crowded machine, with 4 million shipments, the shipments' bytes on the wire fell from 251 to 204 MB, which is mostly the symbols.
The events' fell from 79 to 54 MB, which is all the waiting; a quiet machine had lost less there.

## Codes from the page to the wire

A scan decompressed LZ4 pages, copied them into columns, and coded them again for the links. Segments now [store text in codes](../docs/formats/segment.md#coded-text), each value's apart.
A scan gives such a column as it is (`columns/src/coded.rs`). Filters, the probing side of a join and the partitioner only pick its rows, and the receiver decodes it once.

| Question | Choice | Why |
|---|---|---|
| Who knows that a column is coded? | The array. An operator gets plain text unless it asks for codes | The planner cannot know, since one table mixes files with symbols, files without, and memtables |
| How do codes end with each value? | Values are joined by a byte that UTF-8 never has, which has a code of its own | The fast coders work on long text, and stay as they are |
| How often are symbols learnt? | Once for 256 MiB that a node writes of a column, or sooner if pages stop fitting | It takes 6 ms, which is more than a small flush |
| How do tables travel? | Both ends of a stream remember the last 64 | A receiver that kept them all would grow with the table |

These are single runs of a plain release build with switches, on the same machine. A join's figures are means of three or four. A core-second is of all eight nodes.
"Without" also turns off the two changes to memory in the next table.

| | Without | With |
|---|--:|--:|
| The join alone: query threads, core-seconds | 9.09, 8.93 | 6.38, 6.17, 6.13, 6.05 |
| Core threads | 4.53, 4.18 | 4.69, 4.30, 4.20, 4.11 |
| Seconds, the first straight after loading | 1.10, 0.93 | 1.15, 0.96, 0.92, 0.91 |
| MB on the wire, counted on another machine | 763 | 648 |
| Beside 35,000 updates a second: query threads | 12.5 | 8.8, 8.8 |
| Seconds | 2.44 | 2.71, 2.31 |
| Thousands of page faults | 340 | 136, 158 |
| The main job's segments, MiB | 3,303 | 2,490 |
| Its load: seconds; core-seconds of the statement and upkeep threads, which build and compact segments | 44.6; 137 | 44.3; 128 |
| Flushes and compaction beside updates, cores | 0.19 | 0.15, 0.12 |
| TPC-H at scale 2: segments, MiB | 1,510 | 1,307 |
| Its load, as above | 34.0; 64 | 35.3; 62 |
| Its queries, with larger batches too: seconds | 1.74, 1.64, 1.69 | 1.55, 1.57, 1.56 |
| Query threads | 18.7, 18.3, 18.6 | 17.5, 17.6, 17.5 |

TPC-H's answers were the same. Query 22 took 96 ms against 79, in one run, and no other was over 1 ms slower. We did not time lookups.

**The join is no quicker beside updates.** It needs 30% less, but got only 3.2 to 3.8 cores, against 5.1. The machine was overloaded in all three runs, with the updates' p50 at 107 to 243 ms and
the core threads always busy. So we think that it now waits for those, and for their ration. Over half of their part is the kernel's, and they did not gain from the fewer bytes as we had expected.

Each of the other changes was switched alone, once. Four runs that should not differ took 6.05 to 6.38, so a difference under 0.3 is no proof.

| Change | Query threads, against 6.05 | Kept |
|---|---|---|
| Scan 512 KiB of pages a batch, not 192 | 5.81. Its one run beside updates took 11.9, but just after a restart, with cold caches | Yes |
| 1 MB | 5.62 | No: text in LZ4 would make batches of several MB |
| Messages of 400 kB, not 128 KiB | 5.56, and 3.93 on the core threads | Up to 384 KiB, among few nodes. Not timed beside updates, nor with the larger batches |
| Copy the built side into its final columns as it arrives | 6.18 without | Yes, unproved: it touches less memory |
| Keep freed memory for 60 s, not 10 | 5.93 without. On a crowded machine, where half the rows took 2 s, page faults fell from 150,000 a join to 33,000 | Yes |
| `strpos` with AVX2 | 6.00 without, though its loop alone went from 13 ns to 10 | No. See the commit "Search text with AVX2 where there is that" |
| Blocks of 30 kB, not 16 KiB | 6.35 and 6.00, against 6.38 and 6.17; 7% less disk | No: lookups would read twice as much |
| Threads' caches of blocks up to 1 MiB in the allocator | 6.03 | No |

Decoding is now the largest part, at 0.87. Four other loops for it were no quicker, with prefetches or with 16 or 32 codes a step. Copies take 0.56, the search 0.30, and the rest of the kernel 0.9. No other function has over 0.14.

Two things went wrong. Operators join small batches to the next, so a few unflushed rows had a fifth of all text decoded and coded again; a large batch now stays apart.
And a lookup of one row decoded `text` but not `json` or `char(n)`, and panicked. The generated tests found that.

## Argued, and not built

| Option | Why not |
|---|---|
| Send the stored LZ4 pages | It saves a quarter of the query threads' time, but the text is 1.32 times as large, on links that are the limit |
| Codes of 12 bits | A third fewer steps, but no fewer bytes, and larger tables to learn for each query |
| Leave hidden rows out while decoding, not afterwards | About 2%, and only beside updates |
