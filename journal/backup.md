# Backup as a SQL client

A backup must be one snapshot, readable by other tools, and must leave tokens rising after a restore.

| Option | For | Against |
|---|---|---|
| Copy the segments, which are already Parquet | Runs at every store at once | A segment's files split rows four ways, and older segments hold rows that were since replaced, so another tool would read wrong answers. Memtables would have to be flushed at one timestamp |
| Each query worker writes its share | Scales with the cluster | Needs a directory that every node can reach |
| **One client, in one REPEATABLE READ transaction** | Uses only the snapshot that queries already have; nothing new can go wrong on a node | One machine carries all rows |

Only the last was built; the others were argued. It does not reach 40 TB in a night. Splitting the scan by key
range under one shared snapshot would be the next step, and would not change the format.

Tokens follow wall time, so they would almost always rise after a restore unaided. To not rest on that, the
backup records the clock and the restore moves the new cluster's past it. The test sets the old cluster's clock
a day ahead, since it could not fail otherwise.

The schema is saved as SQL and not as the catalog's own structures, so that a backup outlives changes to them.

The first run beside the main job failed after 29 s with `72000`. A tablet keeps old versions only in its owner's
memory, so a move or split ends every snapshot older than its last write, and a freshly loaded cluster reopens
tablets every second. The small test had never met one. `backup` now starts again when that happens.
