# A cold row in two reads

## The problem

A row of 300 bytes that no cache holds read 119 kB from the disk, or 57 to 67 kB once a file's index was cached and the kernel's read-ahead was out of the way. A block's
14 pages lay column by column, so each cost a system call and at least one 4 kB page. The least possible for a block of 8 kB is one read of 12 kB. With 40 TB a fifth of
all updates take this path, and with 10 million rows it was most of the first seconds after a load.

`scripts/cold-reads` had given these figures for the old layout, with 8 million rows and 48 clients:

| Nodes | Page cache | Reads a second | p50 | p99 | Bytes from files | From the disk |
|---|---|--:|--:|--:|--:|--:|
| All up | Warm | 26,000 | 1.8 ms | 3.2 ms | 7,500 | 0 |
| All up | Dropped ten times a second | 9,600 | 4.8 ms | 11 ms | 7,600 | 119,000 |
| Two just killed | Warming | 16,800 | 2.4 ms | 12 ms | 29,700 | 14,700 |
| Two down | Dropped ten times a second | 7,750 | 6.2 ms | 13 ms | 9,500 | 161,000 |

## Options

| Option | Verdict |
|---|---|
| Whole blocks, one after another | Argued. One read, but a scan of three numbers would read 142 bytes a row in place of 9 |
| Direct reads of 512-byte sectors | Argued. About 15 kB, but still 14 reads, and none from the page cache |
| A second copy by rows | Argued. Twice the disk |
| **Two bands: narrow columns and wide ones** | Chosen. Two reads, and a scan of numbers leaves the text alone |

The old layout is the case where each column is a band, so one reader serves both. A checksum now covers a piece and not a page, which makes the index a third of its size.

`cargo run --release -p lg-rows --example storage 1000000` at the commit "Store a file's columns in bands", which could write either, one run of each on quiet cores:

| CPU over all nodes | Columns | Bands |
|---|--:|--:|
| A lookup at a store, 64 at a time, µs | 61 | **33** |
| The same with two nodes down | 89 | 88 |
| Scan of three narrow columns, ns a row; bytes read | 26; 9 | 25; 27 |
| Scan of every column | 183; 134 | 136; 142 |
| Three columns, with a fifth of the rows updated | 115; 17 | **141**; 33 |
| Every column, likewise | 402; 166 | **450**; 170 |

So scans from memory cost the same within this machine's noise, or up to a fifth more where newer rows travel. **From the disk a narrow scan reads three times as much.** We took
that for the main job's sake.

With a real cluster's files dropped from the page cache, 400 random reads took 17.1 to 19.3 kB each from the disk, against 57 to 67. Those include a few indexes. The pages alone come
to 16.3 kB, just over the goal of 16. Smaller blocks would reach it, and cost disk.

At 200 GB a node the indexes are about 1 GB, and their cache is 128 MiB. So most lookups there would also read an index of 15 kB, probably from the page cache. That was not measured.

## Staying Parquet

Parquet wants a column's pages to follow one another within a row group. A row group for each block costs 31 bytes of footer a page. We first saved most of that with a trick: after each
page, the 11-byte header of an index page that claimed all bytes up to the column's next one. The Rust reader in our tests passed over them, as did pyarrow, and we landed it.
DuckDB ignores such a header without skipping its bytes, and went on into another column's page. We should have asked it first. Row groups make these files about 3% larger than version 1's, by
count, and pyarrow 27 and DuckDB 2.0.1 read the same rows from them.

## Copying files to their owner

A file is copied once its lookups have cost as much as the copy will. That was put at 125 lookups for 4 MB, and after a restart the nodes copied the whole table at up to 260 MB a second, through
the core threads, just when they had least to spare. A copy costs about 16 ms and now saves 25 µs a lookup, so it is 500. The peak fell to 87 MB a second. The price is that lookups at stores fade more
slowly: 3,000 a second after 24 s, where there were 400. We did not separate what that does to p99.

## What compaction writes

With uniform updates in flushes of a thousandth of the tablet, as in one of 1 GB, segments took **7.7 bytes for each byte updated**, parity included. That is about ten rewrites of the encoded row.
In the main job at 10 million rows it was about 0.8, since hot rows are written many times between flushes and new keys only once.
