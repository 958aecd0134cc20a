# What a commit costs

Every saved write takes a message to five stores and a durable write at six. All figures are from one 32-core
virtual machine with ext4 on virtio, shared with other work.

## How to make a block durable

A C loop wrote 2,000 blocks of 4 KiB. Microseconds each, with the machine nearly idle.

| | One writer, p50 | CPU | Eight writers, p50 | CPU |
|---|--:|--:|--:|--:|
| Append, then `fdatasync` | 358 | 155 | 916 | 161 |
| Overwrite zeros, then `fdatasync` | 146 | 72 | 370 | 81 |
| Overwrite, `O_DSYNC` | 102 | 45 | 346 | 82 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 129 | 52 | 386 | 56 |

Overwriting is the large gain, since the file system has no metadata to commit. So journal files are filled with
zeros ahead of time and reused.

Direct writes were built (`ffe67ff`) and removed. In the log's benchmark at 50,000 records a second they took
111–120 µs of CPU a record against 115–118, and they fail on some file systems.

That verdict was too quick. A profile of a real cluster showed 2.5% of all CPU in two ext4 functions that walk
the blocks of a page. Filling a file leaves it cached in huge folios, and each 4 KiB commit walked a whole one.
With the machine now busy, eight writers and three runs, a commit took on average 66 µs of CPU buffered, 50 µs
after dropping the file's cached pages once, and 42 µs direct. We drop the pages: one call, which works everywhere.
Direct writes remain a little cheaper.

Opening the file for each commit looked wasteful. It was 0.4% of that profile, so it stays.

## A request costs far more than a record

At 50,000 records a second the benchmark spent 115 µs of CPU on each, over all eight nodes; at 400,000 it spent
18 µs. Seventy percent of the first figure was in the kernel: sending, waking threads and syncing. The cost is
per request, and batches grow by themselves as the load does.

We expected the number of requests in flight to matter. With 1, 2 and 8, CPU was the same within noise, because
the benchmark's arrivals already come in clumps, on its timer's milliseconds. Confined to four cores, one in flight
gave a p99 of 13 ms against 27 ms, in one run each. So a small request waits for the previous answer. It goes
ahead after 2 ms, so that a long round trip is not paid twice; that rule is argued, not measured.

## Tails stay in memory

A store could keep an index and read shards back from its journal. Keeping the shards themselves is simpler: a
takeover reads no disk, and freeing an old file means writing out what is in memory. It costs one and a half times
the logs' tails across the cluster, which owners keep to tens of megabytes a node.
