# Segments: four files read at their stores, with our own small Parquet codec

The main job sends about 20,000 lookups a second to rows that are in no cache, while joins scan the same table.
One layout has to serve both. All figures are from `cargo run --release -p lg-rows --example storage`: 2 million
rows of 286 bytes, eight nodes in one process over TCP and TLS, files in the page cache. The 32-core virtual
machine was shared with builds (load 10 to 25), and repeats moved by about 25%. CPU is the whole process's.

## Four files, or one striped file

We built both. The striped layout is commit 302b5d0, removed by the next. It had no rebuild, so only healthy
reads were compared. Both used a blocking thread for every read at that point.

| | Four files, read at the store | One file in four stripes, read by the caller |
|---|--:|--:|
| Lookups a second through one owner | 115,000 | 18,000 |
| CPU for a lookup | 108 µs | 363 µs |
| Lookup alone, p50 | 246 µs | 448 µs |
| Scan of every column, CPU a row | 131 ns | 664 ns |
| Bytes sent for each row scanned | 0 | 103 |
| Scan of three columns, CPU a row | 18 ns | 36 ns |
| Disk for a row | 215 B | 215 B |

We expected uneven files to waste parity. Cutting by encoded size made that too small to see. A striped lookup
touches all four stores, since its columns lie far apart, and a scan sends three quarters of its bytes over the
links that the shuffle needs. Four files won on every line.

## Our own pages

The `parquet` crate had been measured at 78 µs a lookup at best (LZ4, 256-row pages, file in memory, no
checksums), and we did not try to tune it further. We write three of Parquet's encodings ourselves, and a test
reads the files back with that crate. That also gave each page a checksum, which a partial rebuild needs. We
left out dictionaries, which would be a second read for each column; that was argued, not measured.

| Block | CPU for a lookup | Bytes read | Disk for a row | Scan of every column |
|---|--:|--:|--:|--:|
| 32 KiB | 62 µs | 15,000 | 202 B | 132 ns |
| 16 KiB (chosen) | 43 µs | 8,000 | 215 B | 150 ns |

The price of columns is that a lookup is 14 small reads. From the page cache that is cheap. From a device it is
up to 14 waits in a row; small row groups would make it one, but then every scan would read every column.

## A wrong guess: keeping lookups off the core thread

The first version gave every lookup to a blocking thread, to spare the thread that also renews leases. It cost
113 µs of CPU with 64 at once, and 326 µs alone. The profile was led by the scheduler's own functions: waking a
thread on this virtual machine costs more than the lookup. Run in place, the same lookups took 62 and 161 µs,
network included. Now a store answers a one-block lookup in place if `preadv2(RWF_NOWAIT)` finds its pages in the
page cache, and uses a thread otherwise. With two stores down, that took a lookup from 227 to 112 µs.
