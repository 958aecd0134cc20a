# A cheaper join

**The aim was half of a join's processor time, and it is missed.** Four changes took about 15% from the query threads, and nothing from the core threads.
Beside 50,000 updates a second, joins keep 21 to 26% of their speed on a quiet host, where they kept 15%.

## The problem

There [about two cores are left](the-ceiling-of-joins.md) for joins, so a join's speed is its cost. Call graphs of 4 million shipments, on a crowded machine, showed no large function. They showed three kinds of waste.

| Finding | How we knew |
|---|---|
| Batches were small | A node searched 740 batches of 1,350 rows, and polled its tasks 2,400 times. Stretches of 4,096 keys cut each of a scan's batches in two, and must cut a newer file's sparse rows far finer |
| The allocator took 7 to 9% | It charged 18,600 blocks a node. Our jemalloc caches nothing over 32 KiB for a thread, whatever `tcache_max` says, so [the earlier trial](join-cpu.md#codes-from-the-page-to-the-wire) of that may have changed nothing |
| Page faults took up to 18% | The eighth join in a row still took 50,000. Resident memory was about the sum of all faults, so arenas were growing, and not being purged. Files that were read ahead took 40% of them, and built sides 31% |

## Each change by itself

These are plain release builds, with 10 million shipments on 8 nodes in the 1 Gbit/s lab, on a 32-core EPYC (Zen 3). Switches in a shared file changed between joins.
Each block of eight joins had every switch on in four, balanced against the others. Cells are the query threads' time without the change, against with it: the mean of nine blocks, and its standard error.

| Change | Beside 35,000 updates a second | Alone, after them | Kept |
|---|--:|--:|---|
| Stretches of up to 16,384 keys | +9.5% ± 1.6 | +10.7% ± 1.2 | Yes |
| A part's own file is read when a worker turns to it, and not while its newer keys are fetched | +5.9 ± 0.9 | +1.9 ± 1.9 | Yes |
| A thread keeps 4 MiB of freed blocks of up to 1 MiB (`allocator/stash.rs`) | +2.0 ± 1.0 | +6.2 ± 1.1 | Yes |
| No copy for a `CASE` that a whole batch answers alike, nor an empty batch for an outer join that matches all | +3.5 ± 1.8 | +0.8 ± 0.6 | No. See the commit "Copy nothing for a CASE" |
| Scan 1 MiB of pages a batch | +1.0 ± 1.0 | −0.2 ± 1.3 | No |
| Pile up stretches of under 32 KiB, not 8 | −0.2 ± 1.4 | −0.2 ± 0.7 | No |
| A switch that did nothing | +2.0 ± 1.5 | −0.4 ± 1.1 | |

Longer stretches cost a join alone about 5% of its seconds in those blocks, where the links are the limit. Beside updates they saved 9%, but the idle switch moved that figure as much.

The fourth change is that eight threads of a pool share an arena. It cannot be switched between joins, and was not timed alone. On the crowded machine, the third to sixth joins after a start took
200,000 and 330,000 page faults with it, and 350,000 without. The nodes then held 2.3 GB against 3.0. Pools share no arena, since [their priorities differ](priority-inversion.md).

## Together

`a3a542b4` took turns with a build that had these, the shortcuts for `CASE`, and [changes to the update's path](the-core-threads-share.md), and fewer codegen units. So not all of the difference is from the four.
No answer was wrong. The host was busy in the first run of each, and in the older build's second.

| | Before | After |
|---|--:|--:|
| A join alone, after updates: query threads, core-seconds | 7.54; 7.40; 6.95 | 6.45; 6.18; 6.01 |
| Core threads | 4.58; 4.60; 4.46 | 4.60; 4.56; 4.39 |
| Seconds | 0.89; 0.88; 0.89 | 0.90; 0.91; 0.87 |
| The query threads' page faults, thousands | 46; 41; 38 | 11; 9; 8 |
| The nodes' resident memory, GiB | 8.3; 8.8; 8.7 | 7.1; 7.2; 7.1 |
| Beside 35,000 a second: query threads | 9.92; 9.20; 7.99 | 7.58; 6.81; 6.80 |
| Seconds | 3.98; 3.31; 2.07 | 2.76; 1.95; 1.88 |
| Beside 50,000, straight after loading: seconds | 7.49; 6.24; 5.73 | 7.32; 4.07; 3.44 |
| The host kept the cores waiting, s | 75; 35; 1 | 152; 2; 2 |

The first rows are means of five or six joins. The row for 50,000 is two to four, and also gains from a shorter backlog of updates.

## What is left

Before these changes, decoding text took 9% of the query threads, reading files and their checksums 7, the search 5, expressions 4, and parsing pages' headers 4. Nothing is decoded, coded or checked twice,
but for the unflushed rows. We have no profile of the new build.

| Argued, and not built | At most | Why not |
|---|--:|---|
| Read a file a batch at a time | 4% | A part could then fail after its first rows, when it can no longer be planned again |
| Leave hidden rows out while decoding | 1 to 2% | Each gap would cost the integer columns more than it does now |
| Hand a node's own unflushed rows over without encoding them | 3% | A blocking thread that a query starts inherits the idle class, and would hold a memtable's lock |
| Fewer copies in the transport | 8% of the core threads' time for a join | Beside updates that is about 1% of each |

`cache_oblivious:false` with `lg_extent_max_active_fit:20` left the faults and the allocator's share as they were.
