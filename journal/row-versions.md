# Versions, compaction and deletion

These were argued, not built both ways.

## Old versions live in memory

Segments could carry a timestamp for each row, and keep replaced versions until compaction. Every scan would
then pay to filter them. Snapshots last seconds, so instead a segment has one version for each key, and a tablet
keeps its flushed memtables and replaced segment lists until the oldest snapshot has passed. The price: a
takeover, or more than 1 GiB of memtables on a node, fails older snapshots with `72000`, unless they are [kept](bugs/backup_loses_its_snapshot.md).

A scan's parts name the owner's memtables rather than carry their rows, so that plans stay small and unflushed
rows go straight to the worker instead of through the gateway.

## The row cache is written through

A cache of segment contents would have to be corrected, key by key, whenever a flushed memtable is dropped.
Writing every saved row into it costs one more insert, and leaves nothing to invalidate. A fetched row enters it
only if no memtable has the key, checked under the tablet's lock.

## Compaction

Levels would keep fewer runs, but rewrite about ten times for each level; the main job's uniform updates touch
every segment at every flush. We merge by size instead, and filters make the extra runs nearly free for lookups.
The oldest run is rewritten when the others reach a quarter of its rows, or a thirty-second once writes stop.
Segments that overlap nothing move between runs untouched, so a load in key order is written about once.

Scans pay for the delay. With a fifth of the rows updated, the storage benchmark's scan of every column took
twice the CPU (296 against 131 ns a row), and its scan of three columns nearly four times (68 against 18 ns),
since it must also decode and compare the keys.

Upkeep has its own threads at `nice 10`. The query threads are `SCHED_IDLE`, and on a saturated machine they get
almost nothing, which would let the logs grow without bound.

## Stores ask before they delete

If owners deleted files, a paused owner could wake and delete its successor's, and the halves of a split would
need a shared count. Instead a store asks the current owners of a file's key range, who answer with authority.
One rule then covers compaction, splits, orphans, drained stores and dropped tables.

A test that cut the power with two disks lost found one bug: a read was sent down a connection to an earlier
run of a third store, broke, and had no spare left. Reads now try a broken connection once more.

The simulator found another. A scan was planned, its tablet moved, and the new owner told the stores that a
segment replaced just before was unused. A new owner now vouches for every shard until its horizon passes its opening.

## What the first real loads showed

With three loaders in one tablet, each flush made one segment that spanned all three ranges, so everything
overlapped and each row was written 4.4 times. A segment now ends at a wide gap in its keys, and the same test
stays under 1.5.

Bulk reads first hedged after 2 s, and a shard write gave up on a store after 2 s without progress. On links of
100 Mbit/s, joins failed with every node up. Our reading, not confirmed by a trace, is that each hedge asked a full
link for four times the bytes. Bulk reads now hedge when the map says that a store is down, and a write leaves
a store only when it lags the other four.
