# Making a cold row cheap

A fifth of the main job's reads and updates are uniform over 10 million rows: 20,000 lookups a second at the goal. Each
cost about 60 µs on two core threads: two messages, an open, fourteen reads and a close, and an Arrow array for each column.
The row cache did not help. It learns one row from each miss, so it needed over eight minutes to warm, and 4.6 GB.

Figures are CPU time from `cargo run --release -p lg-rows --example storage`, on a busy machine.

| Option | A lookup | Kept |
|---|--:|---|
| As before | 61 µs | |
| Decode one row without arrays | 50 µs | Yes |
| Cache blocks at the store | Argued: it saves the reads but not the messages, and repeats the page cache | No |
| Put a block's other rows in the row cache | Argued: 460 bytes a row against 143, and an insert for each | No |
| Cache blocks at the owner | 7 µs, and no wait | Yes |

The first row is from another machine, so that step's gain is uncertain.

A block is 8 KB on the wire where a row is 300 bytes, and with 40 TB nearly every lookup would miss. So the cache admits
whole files, freely while there is room and otherwise about once in 4,000 misses.

Our first version loaded a file's index and then its block while the client waited. A test with two paused stores caught that
it waited for two hedges in a row. The first lookup now goes to the store, and the index is loaded behind it.

Fetching blocks on demand was still wrong: after a move it filled the link that grants travel on. Files are now copied whole and in the
background ([the-tail.md](the-tail.md)).

## Decoding in the cache

A review put cold rows at a fifth of the core thread's work. With 10 million rows, seconds after loading, we found 8% in the crates that read them, and perhaps 3% more
in the kernel for files that were not yet cached. LZ4 was a third of the 8%, and much of the rest was waiting for memory.

The `storage` example of the commit "Try cheaper calls and cold lookups behind switches" looks up random keys among 1.25 million cached rows, one node's share.
It changes a switch every 1,000 lookups and gives the median of 100 periods. These are two runs at once, on an overloaded machine, in µs of CPU.

| Change | Run 1 | Run 2 | Kept |
|---|--:|--:|---|
| None | 13.6 | 7.3 | |
| A. Reuse the thread's buffers | 12.6 | 6.9 | Yes |
| B. Decompress a page only up to the row | 12.8 | 7.1 | Yes |
| C. Keep a block's page offsets together | 12.5 | 6.8 | Yes |
| Read a byte of each cache line first | 13.3 | 7.4 | |
| Prefetch instructions for the same | 13.0 | 7.3 | |
| A, B and C | 11.2 | 5.9 | |
| With a byte of each page read first | 10.9 | 5.8 | No |
| With four lines of each page | 10.8 | 5.4 | No |
| With prefetch instructions | 10.0 | 5.3 | No: no better than reading, and for one processor family only |
| With a byte of each line | 10.4 | 5.1 | Yes |

That is 24 to 30% less, or about 2% of the core thread. Loading the block first gained nothing alone, and we nearly dropped it: the index keeps offsets column by column, so
each page still began with a miss. B needs a decoder of our own, since `lz4_flex` cannot stop early. Alone it gained 2 to 9% over four runs.

Two options were only argued. Decoding on another thread costs two hand-offs and a second pass through the tablet, about as much as the 5 µs that it would move.
Recompressing cached files in smaller pieces would take about a second for each million rows, after every compaction, to save 1 to 2 µs a lookup.

## From the disk

With the page cache dropped, a lookup waited for its fourteen pages in turn. A small program that reads the same pattern took
0.9 ms that way, and 0.18 ms after `posix_fadvise(WILLNEED)` for all of them, for the same 66 KB. Stores now do that at the first miss.

## Through an index

Against PostgreSQL, a lookup through a non-unique index was the worst of the small operations. It read the entries to learn which
tablets to ask for a snapshot, asked them, and read the entries again and then the rows: five requests. Now it reads entries and rows
once, and takes a snapshot only if either is newer than the statement. That rests on an owner's later writes having later times, which
a successor with a slow clock would break, so a range read reports itself as new until its owner has saved a ceiling above it.

On a busy machine a lookup went from 1,070 to 340 µs of CPU over all nodes, where a read by key took 140 to 180.

Entries with equal values are a range, and every range still started a fetch and built arrays, even for one entry in a cached block.
Up to four are now decoded in place (`4f9da53`). A lookup took 2.4 and 2.5 times the core threads' time of a read by key before, and 1.5
to 2.2 times after, on a busy machine. Two requests make 2 the natural figure. Both need authority: the first shows that no other entry
exists, and the second that the row is current. Storing rows in the index would save one, and double every write. It was not built.

The ratios to PostgreSQL rose from 0.6 to 1.1–1.5 by key and from 0.3 to 0.8 by index, but mostly not for that change. The earlier
runs stopped at 256 clients, on six cores of a busy machine, and reads share their confirmations only in a crowd.

## Memory that grew

In a first long run six nodes grew from 1.8 to 2.7 GB in 27 minutes, with caches of 16 MiB. jemalloc purges an arena only when one of
its threads allocates, and flushes, compactions and disk calls leave many arenas idle. With its background thread they held 1.4 GB after
ten minutes instead of 2.0. Both runs were on an overloaded machine, and the second did less work.

That was not all of it. In the thirty-minute run the total still rose by 1 GB, one node at a time. `khugepaged` also works through one
process at a time, was collapsing 80 MB a minute on that machine, and fills a huge page however little of it is in use. Without huge pages the nodes were half the size and
grew by 10 MiB a minute, while inserts added 5. So we believe that the growth ends at the size of the mapped heap, but did not run long enough to see it.

That belief was wrong, or not the whole story. With huge pages off, eight nodes still went from 2.2 to 3.4 GB in thirty minutes, while the table
and its joins nearly tripled. The heap has not been profiled.

## Warming up

A file was mirrored once its lookups had cost about as much as its copy would. That is right for one file, and slow for a table: at 35,000 updates a second on 10 million rows, 11,000 of
14,000 cold lookups a second went to a store at first, 3,800 after 16 s and 2,000 after 28. Beside joins, 3,000 to 7,400 still did then. Each is one more request through two core threads.

While the cache has room, its size already bounds what copies can waste. So files now enter it eight times sooner, and a full cache admits them as before. On an overloaded machine, at
under 2,000 updates a second on 1.5 million rows, two pairs of runs sent 580 and 620 lookups a second to stores before, and 260 and 430 after. It has not been timed at full size.

## When a lookup is late

A lookup was rebuilt from four other stores after a fixed 15 ms, which was 43 of 44 at round trips of 10 to 26 ms. It now waits one and a half times the usual as well, by the average that renewals already used.
Only lookups that their own store answered count towards that. Counting every call to a store was tried first, but a repair's calls take seconds.

| 95 lookups on the simulated network | Fixed | By the usual |
|---|--:|--:|
| Bytes received, with no delay | 11,300 | 11,300 |
| At those round trips, at first; later | 28,600; 27,100 | 13,500; 11,500 |
| The slowest beside a silent store, ms | 62 | 89 |
