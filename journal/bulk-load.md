# Large loads fill private storage

At first `COPY` was an ordinary transaction. A file of 295 MB ran for 8.6 s and was then refused, since a commit
may bring one tablet at most 256 MiB. Adding a primary key or an index had the same limit.

## Options

**Write segments at the gateway, and commit their names.** This was the plan, and it skips the log, so it should be
the fastest. We worked through it and did not build it. Stores would have to spare files that no tablet names yet.
A replay would have to tell whether a commit's segments were already in the manifest. Older deletions in a memtable
would hide the new rows. And the loading transaction could not read its own rows without a new kind of overlay.

**Fill storage that nobody can name (chosen).** A rewrite already makes a new `TableId`, which only its commit
publishes. So its rows can be saved at once by small side transactions, with no change to owners, logs or stores.
A large `COPY` into an empty table swaps storage in the same way. Batches whose keys lie above all earlier ones take
one range lease and need no check for duplicates. It does nothing for a table that has rows, and holds the catalog's
lease throughout.

## Results

On 8 cores, a million rows took 4.5 to 5.3 s, and PostgreSQL 15 with two synchronous standbys 3.5 to 4.6 s. So the
goal of matching it is missed by about a quarter. Eight million rows loaded in 38 s. Of 21 s of CPU for a million rows,
the core threads took 10, SQL 5, disk writes 4 and flushes 2. The last tablet splits every 0.3 s, for about 0.1 s.

We guessed that a deeper queue would hide those pauses. A build with 32 batches in flight instead of 6 took 6.2 to
6.8 s, so we went back. That build had other changes too, and we did not time the return. Writing segments directly
remains the way to a large gain.

## Segments after all

Private storage had removed most of the objections to the first option. Nobody reads it, it has no deletions, and adopting
a segment twice changes no row. What was left was sparing files that no tablet names yet. A reservation at the owner would
be lost at every split, so instead the layout of storage that is filling has version 0, which survives splits and
takeovers, and while it does, tablets vouch for every segment whose id has its top bit set.

| A million rows of `scripts/compare` | Through the log | Straight to segments |
|---|--:|--:|
| CPU of all nodes, on a busy machine | 14.9 s | 2.1 and 3.4 s |
| On core threads | 8.3 s | 0.5 s |
| Time on 12 quiet cores (PostgreSQL: 2.6 to 3.6 s) | 3.9 s | 1.3 to 1.5 s |

Parsing on one thread is now the limit. Batches that are not above all earlier keys still take the log, since they must
be checked for duplicates; so does most of an index whose order is not the table's.

# One path for every load

Private storage served one sorted stream into an empty table. Random keys took 127 to 526 CPU seconds a GB and wrote 10 to 15 bytes for each, a 307 MB file
failed if its table had one row, and an index took 20 µs a row on one node. [The manual](../docs/loading.md) describes what replaced it.

## The limits

A byte that is stored takes 1.5 on disk and on the network. Unsorted rows are stored twice and read once in between: 3 bytes written, and 4 sent. So a node with a link of 1 Gbit/s
can load about 31 MB/s, and 200 could load 40 TB in 1.8 hours. A disk that writes 500 MB/s allows 165 MB/s, so the network binds first. One gateway sends 1.5 bytes for each, so one
connection is limited to 83 MB/s on such a link, and otherwise by the core that parses. These are sums. No load has run on more than one machine.

## Where to sort

| Option | Bytes written for each | Why, or why not |
|---|--:|---|
| The query engine's sort and exchange, with local spills | 2.5 | One lost worker fails a query, and its spill with it. The simulator cannot run it. Argued only |
| Adopt every run, and let compaction merge them | 3 | Lookups meet hundreds of runs meanwhile, and duplicates need a merge of keys anyway. Argued only |
| **Runs are segments, and tasks merge them** | 3 | A task has no state, so any node can repeat it. Sorted input is done after one pass |

## How to commit

The first entry above lists four objections to committing segments into a live table. Each now has an answer.

- **Files that no tablet names.** Asking the writer whether it still wants them races with a late prepare. So each tablet logs that it expects the load, and refuses one that it has not expected all along.
- **Replay.** A load always goes through a prepare, even in one tablet. Its segments enter the list in the record of the decision, when showing them is already safe.
- **Older deletions.** Our first plan was to find the colliding deletions, and write those rows through the log. But a deletion that is logged between a checkpoint and its flush is in no memtable,
  may be in no file, and still comes back in a replay. So the tablet flushes and trims instead.
- **Reading one's own rows.** Scans and query parts lay the load's run over the saved rows.

A lease on the load's whole range would wait for every explicit lease in it, and the main job holds 10,000 for good. So it leases only the gaps, and only at the commit. The price is that a
small insert of the same key wins over a load that came first.

Sorting loses line numbers, which we first gave up. An existing test rightly objected. Each run now keeps its rows' numbers in memory, four bytes each, up to ten million.

## Indexes

A build now reads one kept snapshot, on all nodes. Where an owner can no longer list what has changed since, the nodes compare the files of the two snapshots. So nothing starts again, and the
fallback that locked the table is gone.

## What it came to

Eight nodes on one machine with a load average near 100, a lightly optimized build, rows of 307 bytes with uuid keys, one or two runs each. So trust the bytes, the CPU roughly, and no speed.
The earlier figures are from an optimized build on another busy machine. Both include the compaction that follows.

| Work | Before | Now |
|---|---|---|
| 1 GB in one `COPY` | 127 CPU s a GB, 9.7 bytes written for each | 29 and 31; 3.0 |
| 1 GB in four at once, before compaction waited for company | | 52; 5.8 |
| 3.2 GB in eight at once | | 59; 4.8 |
| An index on 3.5 and on 10.5 million rows | 19 and 22 µs a row | 2.5 to 2.7, and 4.0 |
| `UPDATE` of 3.5 million rows | `53200` | 35 µs a row; the largest node had 468 MiB afterwards |

One load meets the goals of 40 s and 3.5 bytes. Loads whose keys lie among each other miss both, since compaction must then merge their runs. So does the larger index.
A large update still asks its owners twice for each 256 rows, one request at a time, which makes it slow.

A release build of `8e09a34f` on an idle machine [agreed](../docs/loading.md#figures), once each: 29 s and 3.0 bytes for one `COPY`, at 176 MB/s, and 59 s and 4.7 for eight, at 481 MB/s. The indexes took less, 2.0 and 2.4 µs a row.
Those nodes had `--memory-mib 2048 --row-cache-mib 64`. With default settings, the main job ran for 10 s on a million shipments, alone and then beside four loads of 2 million rows in turn, each with an index build.
Its p99 went from 27 to 234 ms, which misses the goal of twice.

## Pacing the stores' writes

We suspected that journals wait behind shards: a store has 16 writers with 2 MB unsynced each. These are three runs of 6 s at `7f12b684`, on 32 cores with one disk. The main job ran at 10,000 a second,
beside loads of a million rows and their index builds. The host took up to a core away, and the settings came in this order in each run.

| A store's syncs | Updates' p99, ms | Loads, MB/s |
|---|--:|--:|
| No loads | 51, 40, 34 | |
| As they are | 70, 63, 119 | 93 to 191 |
| One at a time, each 512 kB | 79, 57, 50 | 102 to 180 |
| One at a time, each 1 MB, and then a rest as long as it took | 60, 52, 54 | 102 to 161 |
| The same, with a rest four times as long | 65, 66, 178 | 56 to 118 |
| None, to see the most that pacing could gain | 59, 53, 52 | 118 to 219 |

Syncs cost about 10 ms in two runs, and 67 in one. The fourth row may be a gain, but the fifth had the worst run of all, so three runs cannot tell. It would also halve a rebuild on an idle disk. Nothing was changed,
and what makes the occasional bad run is still unknown.

## Whole ranges

Dropping a month took as long as any other change of its rows, through one gateway.

| Option | Why, or why not |
|---|---|
| Range tombstones in the list of segments | Constant time, but a new case in every read, merge, split and change feed. The count of rows and the index entries need a scan anyway. Argued only |
| Empty the tablets that lie inside the range | The same, but for reads. Argued only |
| **Lease the range, and let the tasks of an index build write the deletions** | No new format, and it does updates too. Its time grows with the rows on each node, and not with the cluster's |

One run, with a lightly optimized build on a machine at a load near 100, on 6 million rows of 150 bytes with no index: `UPDATE` of all took 5.1 s and 2.9 µs of CPU a row, against the 35 above for rows twice as wide.
`DELETE` of 5 million took 1.4 s and 1.0 µs a row. Within 45 s the shards went from 574 MB to 67. So a month that is a thirty-sixth of 40 TB would take each of 200 nodes about 18 CPU seconds. That is a sum, not a run.

A statement asks for the size of its range only after 8,192 rows, so small ones pay nothing. It has buffered nothing by then, and simply starts again.

## Telling only the tablets that it reaches

A load told its whole table of itself, and repeated that every 5 s. Now it keeps the range from its lowest key to its highest, and tells a tablet before it hands the sorter a row that brings that range there.
An index build, a table copy and a restore still tell all, since tasks make their keys, and all tablets get some.

**Why no row can be lost.** A store deletes a file once every tablet in its range has said no. So a tablet may adopt a segment only if it has expected the load, without a break, since before that segment was written.
The tablet checks that against a time in the prepare, as before. That time used to be one for the load. It is now, for each tablet, when the told range first reached any of its keys, and no segment there was written earlier.
A tablet that was never told gets the least time, and refuses. Splits pass the expectation on, and a tablet that has one does not merge. So any mistake in whom to tell, or to remind, fails the commit with `40001`.

| Option | Why, or why not |
|---|---|
| Tell the exact keys of each run | Sorted input would wait a round trip for each. Two hundred loaders begin in one tablet, which would get some 10,000 requests a second |
| Tell whole tablets, and go on reminding their heirs | That first tablet's heirs are the whole table |
| **Tell whole tablets, and at each reminder forget those that have been split off** | They stop expecting it a minute later. If the load reaches one after all, it is told again, with a later time |
| Tell those to stop at once | That message could overtake a later announcement, and fail the load |

Keys in random order reach every tablet with their first batch, and cost what they did.
