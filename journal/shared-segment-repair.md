# The new store rebuilds a segment that tablets share

## The problem

`tests/promises/run.py --lab --seed 6` wipes two of eight disks under load, on 50 Mbit/s links. In two runs of three, the
cluster was not healthy a minute later, and flushes failed with "no answer in 14s".

The wiped disks grew by under 15 KB/s, so we first blamed the bulk budget for collapsing on a busy host. That was wrong:
`leasegrid.links` showed nodes sending 2 to 4 MB/s, with up to 14 MB queued on the background lane. The table had been
loaded as one segment with 2 MB shards, and then split into 44 tablets. Each tablet repaired the whole segment by itself,
reading 16 MB to write 4, and up to 24 did so at once. They shared the links evenly, so none finished.

## Options

Only the last was built. The others were argued, not measured.

| | |
|---|---|
| Ask the store first whether it has the shard by now | Does nothing for repairs that start together. And a sweep may already have decided to delete that copy |
| Fewer repairs at a time on each node | Still one for every node that owns a part, and slower for all other segments |
| Each tablet rewrites its own range | Moves few bytes, but redundancy waits for a compaction in every tablet |
| **The store that takes the shard rebuilds it** | Requests meet in one place, where they take turns. Later ones find the shard on disk, check it, and write it again as a new file, which no earlier sweep can delete |

A store that rebuilds for itself receives four times the shard. So a segment within one tablet is still rebuilt by its
owner, which spreads that cost over the cluster.

## Figures

The same seed, once each, on a 32-core host that other work kept busy. The load differed: about 20 to 95 before, and 20 to
68 after. The run before is the one of three that passed.

| | Before | After |
|---|---|---|
| Two disks wiped, then six rounds of kills and pauses, until healthy | 68 s | 21 s |
| Two disks wiped, until healthy | 19 s | 6 s |
| Joins: median, slowest | 4.8 s, 24 s | 5.3 s, 22 s |
| Renewal p99: between faults, at all times | 145, 147 ms | 33, 186 ms |
| Faults in 180 s | 6 | 11 |

In memory, 16 tablets on one node rebuilt 6 shards of their one segment before, and now rebuild the 2 that were lost.
