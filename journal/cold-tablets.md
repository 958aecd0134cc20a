# Cold tablets, absent nodes and absent keys

A table of 40 TB has 20,000 tablets of 60 segments or more, and most get a write only now and then. Three costs grew with those counts.

The *stand-in* is eight nodes on one machine with 16 KiB segments: a million rows, in 110 tablets of about 200 segments. Each tablet gets an update every 10 s.
Figures are single runs on a machine with a load average over 100, so they are counts. "Before" is 0.5.0, and "after" is the same data once it was upgraded.

## Manifests

Each flush logged the whole manifest twice, and once more for each frozen snapshot. A quiet tablet flushed after 10 s, so one update could pay for all that.

| kB on the commit lane | No snapshot | 32 old snapshots |
|---|--:|--:|
| An update and its flush, in `old_snapshots_multiply_each_flush.py`: before | 246 | 4,436 |
| With edits alone | 132 | 193 |
| An update on the stand-in: before | 59.9 | 1,229 |
| With edits, and no flush of a few rows | 7.6 | 9.6 |

Over half of that is the tablets' audits, once a minute: the idle cluster sent 2.1 MB in 57 s, and 3.8 MB with 495 updates. So an update adds 3.4 kB.
The run with snapshots had no such control. It also sent 20 kB an update on the lease lane, before and after, to keep them.

On the stand-in, 495 updates had left 1,014 more files, and now leave none. Beside the snapshots the logs grew to 236 MB, and now to 11.
A takeover then read 2.7 MB for a tablet and took 0.55 s. It now reads 87 kB, in 0.1 s.

**Edits come from comparing.** The log's writer remembers the last manifest, and logs stretches of it. Callers still pass whole manifests, and replay gives them back, so
splits, merges, loads and archives did not change. Segments are compared by address, since all that a job has not touched are shared.

| Option | Why not |
|---|---|
| Snapshots name a revision | The log would have to keep every old revision, and a frozen snapshot has runs of its own. An edit that adds nothing is about 30 bytes |
| A snapshot is an edit of the tablet's manifest alone | After a compaction each would list all the replaced segments again. So the snapshot before it is a base too |
| A flush without a checkpoint | It needs a second rule for trims. Now that a flush waits for 1 KiB of log a segment, its checkpoint is about a quarter of that |
| No idle flush at all | Deleted rows would keep their space, and a small table would stay in the log for good. So deletions and small tablets flush as before, and all else after ten quiet minutes |
| An edit names its base's revision | A moved shard changes a snapshot's manifest but not its revision. A digest of the result catches any wrong base |

A tablet that is written once in ten minutes or less still pays for a checkpoint each time, as does one with rare deletions.

The simulator passed 600 seeds, and 220 of its upgrade ordeal. Its clusters begin at version 6, so a log with both forms is tested in `tablet/tests/owner/kept.rs`.
A small stand-in also went from 0.5.0 node by node, partly back, and through `finalize` and more kills, with updates between the steps and a snapshot open. Its sums were right.

Two scripts in `tests/faults/long/` test this from outside: `logs_through_an_upgrade` and `cold_rows_outlast_operations`. Neither has found a lost write or a changed snapshot.
At a load average of 400 to 600, the first twice found a tablet with a worn log for its whole limit of 200 s. A tablet reopens only after its flush, and 16 KiB segments were still being written, at times one a second.
That points to the disk, but 0.5.0 was not run beside it. With its data in memory, the script did not meet that.

## An absent node

While any store was away, each report and each round of upkeep walked all of a tablet's segments, several times. What they lack is now kept until a manifest, a node or the list of
lost shards changes. A search for repairs that found none is not repeated until one of those changes, or a store's wait ends. Nor is a search for a compaction, which came after the figures below.

On the stand-in, an idle core thread was 3.0% busy with all nodes up and 4.1% with one away. It is now 2.5% and 2.3%. Updates' p99 was not timed.
The test of sizes still finds this task to grow with the tablets, each of which is looked at and reported.

Counts by store were turned down: they cannot tell whether two absent stores share a segment, which is what `status` and the order of repairs need.

## Absent keys

The cache of filters was 256 MiB on any machine, and each lookup in vain fetched a whole filter. One owner has 400 million keys here, and 600 MB of filters.

| | kB for an absent key |
|---|--:|
| Before | 95 |
| The cache is a 16th of memory, here 1,000 MiB. After 15,000 lookups, and still falling | 1.7 |
| A cache of 250 MiB, but a full one copies a filter only as its lookups pay for it | 0.4 to 1.2 |

The store's own test of the filter sends no fewer bytes. It reads 4 KiB in place of an index and a block, where the index is not cached. That gain was not measured, since these indexes all fit.

**Reading just the one word was turned down.** A filter has one checksum, so a damaged word would say that a row is absent, and a unique index would admit a duplicate.
A store reads the filter whole once, and keeps a checksum for each page.
