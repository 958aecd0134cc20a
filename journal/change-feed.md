# The change feed

Billing and search could follow the shipments only by polling, and a restore to a chosen moment needs every change too. But a segment keeps
[one version a key](row-versions.md), a log is trimmed every few megabytes, and a new log starts with only the latest versions.
The options below were argued, and only the chosen ones were built.

## Where changes are kept

| Option | Why not |
|---|---|
| Hold the log back for the slowest reader | A takeover replays the whole log, and writers wait once it is long |
| Archive the stores' journals | They have aborted and dropped records, and no loads |
| Write each change to a hidden table | In its transaction, every commit would span tablets. Afterwards, every row is logged twice, and a flush waits for another tablet |
| Give segments every version and its time | Every scan pays, and compaction would wait for readers |
| **A second kind of segment, written by each flush** | Chosen |

The manifest names these segments, so repair, drains, balancing and deletion needed almost no new code. A load costs nothing more: its own segments
stay named after compaction has replaced them. A tablet that keeps nothing pays one branch for each write.

**Changes are kept for a time, and not for readers.** Slots would need a registry, and a rule for abandoned ones that is a time limit anyway. So disks pay for the whole
retention even if all readers keep up, and in return a cursor is only a value.

**They are sorted by time.** Sorted by key they would split more cheaply, but a reader of one second would read each whole file, and there would be no order of commits.
Stores ask the owners of a file's keys before they delete it, so the descriptor names the rows' keys in place of the file's own. The price: after a split into *n*, a late reader reads the older files *n* times.

The manifest is logged whole at every flush. So small change segments are joined, and a tablet keeps at most 256.

## Resolved times

Readers pull. The reader's node picks a time, and each owner treats it as it treats a snapshot. That reuses the code for ceilings and undecided prepares,
and idle tablets do nothing while nobody asks. The price is two messages to every tablet for each round, and that one undecided transaction holds up the whole feed.
With tens of thousands of tablets in a table, owners should answer for all their tablets at once. That is not built.

## Insert or update

Debezium's envelope tells them apart, and the log does not. The gateway knows, but every path that writes would have to say so, through savepoints and into the log.
The owner nearly always knows too, since the lease has just put the row in its cache. Otherwise it leaves the question open, and the flush or the reader looks the key up in the segments beneath.

At first a flush skipped that lookup whenever a segment was out of reach. The simulator's nineteenth seed showed an insert as an update, after an outage that then passed. Now it is skipped only if the loss is final.

Updates have no `before` row. A large `UPDATE` would have to keep all the segments that it replaced.

## Traps

- Statements that queue for a hot key shared one version, so a reader would have missed most of them. On a tablet that keeps its changes, each has its own.
- A flush may include writes that were logged after its checkpoint, and a successor replays those. So two pieces can have the same change, and readers drop the second.
- A reader must learn of a new definition exactly at its commit, but that time is unknown while the catalog's row is written. So the transaction also deletes the empty key, and the reader meets that.
- `RESET (keep_changes)` leaves that marker too. Tablets hear of it after its commit, and keep their changes if the cluster is archived, so a connected reader passed it and missed the next `ALTER` or `TRUNCATE`.
- A table's copy is filled by earlier transactions of its own. Its storage keeps changes from its birth, and the feed shows them at the time of the marker.

## Checks

In the simulator, 4,700 seeds passed, with over 90,000 comparisons of a copy and its table. Two planted bugs fail 22 and 34 seeds of 100.

## Cost and lag

`scripts/feed-cost target/release/leasegrid --shipments 2000000 --saturate --analysts 0 --seconds 8 --warmup 2`, three times, with eight nodes of `29ccb5a2` on an idle 32-core AMD EPYC machine.
The columns ran in this order, and are updates a second.

| No feed | Kept, and not read | With a reader | No feed again | Lag p50, p99, max (ms) |
|--:|--:|--:|--:|--:|
| 45,999 | 44,647 | 42,606 | 43,888 | 86, 152, 170 |
| 45,170 | 46,664 | 45,370 | 45,395 | 84, 140, 161 |
| 45,032 | 43,915 | 41,604 | 42,443 | 86, 146, 178 |

A reader costs 0 to 8% against the first column, and 0 to 5% against the mean of the first and last. Trials this short join few change segments, and expire none.
Text and integers are shown without copies, since quoting and growing strings led the profile. That change was not timed by itself.
