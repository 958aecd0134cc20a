# Backups on all nodes, and a restore to any moment

[The portable backup](backup.md) passes every row through one client, at about 25 CPU seconds a GB, and over 100 to restore. And the only
way back from a mistake was the last one. One design was built. The others below were argued, and not measured.

## What is copied

| Option | For | Against |
|---|---|---|
| Each worker writes Parquet of its share | Portable | Decodes every row twice, rebuilds indexes, and every backup is a full one |
| One object for each segment | A quarter as many objects | Three of its four files cross the network first |
| **One object for each data file, from the store that has it** | A read, a CRC and a write. Files never change, so a name says what is new | Fits only the definitions that it was written under |

Unflushed rows are encoded as segments that only the archive has. Forcing a flush instead would add a run to every tablet.

CPU seconds, over eight nodes and the command. They are single runs of a `quick` build on 32 cores with a load over 100, from before segments coded their text. S3 is SeaweedFS over plain HTTP, whose own time is left out.

| Rows as text; in the archive | Backup | Again, with nothing new | To S3 | Restore | From S3 | The 15 s after a restore |
|---|--:|--:|--:|--:|--:|--:|
| 0.39 GB; 215 MiB | 1.07 | 0.24 | 2.25 | 3.27 | 4.52 | 3.1 to 3.2 |
| 1.99 GB; 1.05 GiB | 6.91 | 0.70 | 6.25 | 13.1 | 17.1 | 6.1 to 7.1 |

The idle cluster took 0.1 a second. Nothing larger was run, so that speed grows with the nodes is only argued. One node still plans every file, and a restored table starts as one tablet.

The S3 client's default of ten retries ended after 2 to 3 s, so an outage that short failed a whole restore. Nodes now retry for two minutes.
The command keeps the default, so that a mistyped address fails at once.

## Pruning beside a backup

A backup finds a file there, and a prune then deletes it. Lock files need a timeout for a dead holder, which a paused one outlasts. Sparing young files
trusts dates, and fails for a file that a failed backup wrote long ago.

So backups are numbered, and one may use only the files of the backup before it, and those in its own folder. It completes by creating its manifest, which
fails if another was first. A prune keeps the newest backup and every later folder, and leaves a stub for each number. That needs no lock and no clock.

## Definitions

SQL would not do: it loses dropped columns, the values of added ones and the ranks of enums, which the files rely on. The catalog's rows are read at the backup's
own snapshot instead. A restore keeps each object's number if it is free, so that stored `regclass` values stay right, and otherwise renumbers.

- A compaction after `ADD COLUMN` gives an old snapshot's rows the new column. A later column in the restored table would then read those values. So a backup starts again if a table is altered before it is copied.
- The first version put the backup's entries into the catalog, and changed their storage afterwards. Restoring a table beside itself then left the
  *original's* storage without an owner, and it was swept away. `test_one_table_comes_back_beside_itself` found that.

A segment that two tablets shared has outdated rows in the other's range. Only those segments are decoded, to cut them. Cutting the new table where the
old one was cut would save that, but tablets may merge at any time.

## Changes

They are read as [a feed](change-feed.md) reads them, for tables, indexes and the catalog alike, so a restore evaluates no definition. It keeps each key's last change, by the
external sort that loads use. Laying each file over the tablets as a run would be simpler, but a day's changes would be thousands of runs.

An archiver inside the cluster would need no service of its own, but the cluster would have to store the keys. Here a command holds them, and asks for a round every 3 s.
Loads are archived row by row. Copying their segments would be cheaper, and was not built.

## Tokens

No restore can know of a token that left no trace. So a cluster that is followed issues none beyond 30 days past its archive, and a restore leaps past that.
A shorter lead would stop leases sooner when the archive is away. A longer one leaves fewer than 800 such restores in a row before tokens run out.

The portable backup cannot have this: nothing tells its cluster that the backup still exists, or renews the bound in it. [Some cases](bugs/tokens_fall_after_a_later_backups_restore.md) stay open, unless a restore always demands `--highest-token`.

## The claims, counted

Eight nodes of a `quick` build on one busy machine, one run each. The main job ran at 2,000 updates a second, except in the second row.

| Claim | How | Found |
|---|---|---|
| With no feed or archive, nothing is spent | 15 s of `perf` on all nodes | 5 of 65,176 samples, in the checks whether there is one. Inlined code does not show |
| A stalled reader's disk is bounded | 2 MB of updates a second, `keep_changes` of 20 s, and a reader whose pipe is full | Disks stayed at 205 to 273 MiB while 350 MB were written; 147 MiB with no feed. The reader then got `72000` |
| At most 10 s are unarchived | The age of the newest round, every 50 ms | At most 4.0 s, also as other nodes were killed or paused. But **24 s** while the follower's own node was paused |
| `status` tells | `follow` was killed | After 8 s. Soon after two nodes had started it took 12 s, perhaps as clocks then run slow |

The 24 s were the command's patience of 20 s. A shorter one would fail on long links. Instead the command now leaves a node once another has let it log in first,
in spite of a head start of 2 s. The same pause then gave 6.1 s.
