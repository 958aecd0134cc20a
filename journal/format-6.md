# The stored formats of version 6

Six changes want the same three formats: the segment's file, its descriptor, and the tablet's log. They were designed
together, so that data is converted once. The design is argued from counts. `docs/formats/` says which parts exist.

## Rules for all six

- **A file or an entry says what it has.** Readers never ask the active version. Writers ask once for each file or record.
- **Nothing is converted at `finalize`.** Flushes, loads and compactions write the new forms from then on. Each change has
  a meaning for "absent" that is always right, and at worst as slow as 0.5.0.
- **Old entries keep their tags and fields.** New ones go at the end of `Entry`, in the order in which they are built.
  `TABLET_LOG`, `SEGMENT_INDEX` and `ARCHIVE` each gain version 6 once, and its forms may change until it is released.

| Change | Lives in | Data of 0.5.0, until it is compacted |
|---|---|---|
| Columns' bounds | Descriptor | Has none, so the file is opened, and its blocks' bounds decide |
| Manifests as edits | Log | A whole manifest is the base of the first edit |
| Rows' times | Descriptor, file | Every row is as new as the tablet's `Stamps`, or else its manifest |
| Single columns | File | A scan reads whole bands |
| Changed columns | Log | Rows are whole |
| One record for several tablets | Log | Each tablet has its own prepare |

## The descriptor: one summary for each file

A descriptor travels in logs, loads, feeds, scans' parts and archives. A second type would double each of those messages,
and a side entry, as `Stamps` has, would have to follow each of them. So the descriptor describes itself. Its list of files
is never empty, and **an empty list now announces the long form**: the files, and then a `Summary` for each. A segment without
summaries is encoded exactly as in 0.5.0, and none gets them before `finalize`. Rows' times add their field to `Summary`.

**Bounds.** A summary has `(column, least, greatest)` for up to 16 columns that are stored as integers, times and dates first.
A column that is not listed may have any value. Deletions and NULLs do not count.

An owner leaves a file out of a scan if its bounds exclude a condition, *and it overlaps no older file that stays*: otherwise
its keys must still hide older versions. Unflushed rows always stay. A tablet with nothing left is skipped.

## The log: manifests as edits

`Edit` stands for `Segments`. Its runs, history and stamps are lists of stretches, either `Same { start, len }` of the manifest before, or `New(items)`.
That one form covers flushes, compactions, repairs and loads, and comes from comparing two manifests, so no job has to describe what it did.
A frozen snapshot is an edit too, so a checkpoint has one whole manifest. [Cold tablets](cold-tablets.md) has the figures, and why a flush still begins with a checkpoint.

## Rows' times

This part is designed, and not built. [What it still lacks](#what-rows-times-still-lack) was found by reading.

A file gains three integer columns after the table's, in a band of their own: when the row was last *written*, when it was
*inserted*, and when it was last written *against key shares*. A deletion has the first. Zero means the segment's own time,
which a load's commit sets in `Summary`, so a load rewrites nothing and its columns take a few bytes a block.

`Summary` also has the file's newest time. A check whose snapshot is later reads nothing more, which is nearly every check.
Scans never read the band. Compaction keeps a deletion until the oldest snapshot has passed it, and gives rows of 0.5.0 their
stamp, which can only make a conflict seem to be where there is none, as today. `Stamps` go when a tablet's last old file does.

In the log, a batch already has the time of writing. A new form of batch adds two bits a row: inserted, and against key shares.
A row in an old batch counts as both. A log's first checkpoint brings all three times.

### What rows' times still lack

- **A check's snapshot does not reach the owner.** `Read` and `Lock` answer with `Page::newest`, and the gateway compares. Without `Stamps` that bound is a whole file's, which is coarser than today.
  An owner that made it exact whenever an old snapshot is pinned would slow every cold lookup beside a backup. So the gateway must ask again, with its snapshot, before it reports a conflict:
  in `lock_checked`, `check_unchanged`, a `FETCH`'s check, `mark_rewritten`, `note_copy`, and wherever `has_leased_newer` decides.
- **An update does not know its row's earlier times,** so compaction must take the latest of each over all versions, and a check must read every newer file, not only the one with the row.
- **A manifest needs a floor:** the newest deletion that it has dropped, or write that has no time. Below that a check cannot tell. A `FETCH` compares with times that no snapshot pins, so it would meet that floor.
- **`has_waste` must know the age of a file's deletions,** or a quiet tablet rewrites the ones that it must keep for ever.
- **The marks are computed when a write becomes visible,** from the lock table, and a large one a slice at a time. The log needs them when it is admitted.
- **`Tablet::rekeyed` is for the whole tablet,** so a smaller `KeyHistory` stays.
- **Before `finalize` nothing may be stored,** so deleting the five memories takes an upgrading cluster back to the needless errors of 0.4.0. They could go one release later.

## Single columns

A lookup wants a row's pages together, and a scan wants a column's. Smaller checksums alone would not help: a narrow
column's pages are far smaller than a disk's. So the bands stay, and lookups read what they read today. After the bands come
*strips*: second copies of single columns, each contiguous, with a CRC-32 for each 64 KiB. Columns get them, smallest first, until
strips are 15% of the file, since the smallest lose most by sharing a band. The index lists them, and Parquet's footer ignores them.
A scan takes strips or the band, whichever is fewer bytes. Strips lie in the body, so parity, repair and scrubs do not change.

## Changed columns

In the new form of batch a row is whole, deleted, or a *patch*: a bitmap of columns, and their values. A patch is allowed only if
**this log has the key's previous version after its last checkpoint and its last flush began**, under the same layout, and committed.
Replay then rebuilds whole rows from the log alone. Memtables, segments, feeds and archives never see a patch.
Patches against segments would save 13% more, but a takeover would have to read cold rows, so they are refused.

## One record for a transaction's tablets

Only its last sentence is built. [Counting the bytes](cheap-prepares.md) led elsewhere.

Logs stay one to a tablet, since moves, splits and fences rest on that. What is shared is the *write*: the prepares of one
owner's tablets whose stores are the same go in one request and one journal entry, with one copy of what they have in common (the
transaction, its participants, the layout). A store checks each tablet's epoch and tokens, takes all or none, and files a part in each log.
Recovery reads a tablet's part as an ordinary record, so replay does not change, but `SHARD_JOURNAL` gains a kind of entry.
A `Decide` starts no write of its own: it rides on the tablet's next record, as the prepares alone already decide the outcome.

## What was turned down

| Option | Why not |
|---|---|
| Bounds only for each tablet, in the map | The map would change with every flush, and a tablet's 240 files would still be opened |
| Bounds for every column | A table of 1,000 integers would have descriptors of 50 kB |
| Manifests in files of their own | One more round of writes for each flush, and one more thing to repair |
| One log for each owner | It gained little when tried, and ties a tablet's move to its neighbours |
| Rewriting old segments at `finalize` | 40 TB of writes, for history that may never be read |
