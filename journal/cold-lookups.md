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
