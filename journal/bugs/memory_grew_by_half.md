# Memory grew by half in thirty minutes

- **Found by** `scripts/soak`: eight nodes went from 2,177 to 3,428 MiB, while the table nearly tripled.
- **Looked for:** anything that grows with time or with requests. Outcomes, pins, manifests, heads, the row cache, fences, stores' shards of logs and
  owners' copies of them are each trimmed or bounded.
- **Measured** on eight nodes with caches of 8 MiB and tables of a fixed size, on a busy machine. 48 connections updated rows, ran transactions over two tables and an
  index, leased new keys, inserted and deleted, sent queries that never repeat, joined, and reconnected.

| Rows | MiB, over all nodes |
|---|---|
| Up to 200 bytes | 434 at first, 1,065 after five minutes and 426,000 operations, then 1,010 to 1,221 up to minute 18 and 954,000 |
| 1,500 bytes | 564 to 679 in the first four minutes, and 689 to 822 in minutes 11 to 14, after 589,000 operations |

- **Cause,** of that rise: a busy tablet flushes only after up to 8 MiB of log. With small rows that takes minutes, in which its memtable, its log and
  every store's fences grow. Long rows flush within seconds, and show no such rise. Their slower drift is explained below.
  The main job, with the same caches, went from 1,098 to 1,453 MiB in 18 minutes while its segments nearly tripled.
- **The slower drift** came back in a run of 34 minutes and 666,000 operations, with rows of 1,500 bytes and 42 connections of the same kinds, and joins and long readers.
  Eight nodes went from 790 MiB in minute 3 to 1,040 in minute 7. From then on each minute's mean was 930 to 1,110: 1,015 up to minute 20, and 1,040 after.
  No request but a join took over 0.7 s, no join over 2.3 s, and none failed.
  In a second run, jemalloc's profiles showed the live heap rise from 300 to 486 MiB in 12 minutes, and stay at 460 to 475 up to minute 17. The caches of plans were full after four minutes.
  What rose after that was logs, memtables and stores' fences, all of which a flush trims. Indexes and leases have short entries even where rows are long, so their tablets are slow to flush.
- **Fix:** none, as no leak was found. A leak of under about 200 bytes an operation would not show in these runs, and the first run was not repeated at its size.

## Caches kept deleted files

- **Showed** in 30 minutes of the main job's statements on 100,000 shipments, with no net inserts. Memory followed the logs up and down, from about 520 to between 700 and 810 MiB, while the logs
  went from about 40 to between 70 and 110 MiB. So a second run rested for 20 s in every 120, which lets tablets flush, and profiled the heap then. Over 620,000 commits the live heap went from 103 to 128 MiB.
  Only two things rose steadily: files' indexes, from 3.0 to 19.4 MiB, and their filters, from 1.5 to 3.7.
- **Cause.** The caches of scans' indexes, bounds and keys, and that of filters, never dropped a deleted file's entry. Each flush and compaction added more, up to 480 MiB a node, however small the tables.
- **Fix.** The scans' caches drop what has not been used for a minute or two, whenever they grow (`segment/src/cache/fading.rs`). A tablet drops a filter with its file, or when it leaves the node.
- **Result.** In the same run, indexes stayed at 2.9 MiB from minute 6 to 12, by when they had reached 9.1 before, and filters stayed under 1. That was 186,000 commits, against 208,000. It was not run for the full 30 minutes.
- **Cost.** A scan that comes minutes after the last may read its files' indexes again, and a tablet that returns to a node its filters.
- **What remains.** How much of the first soak's rise this explains is not known, since its table also tripled.
- **Test.** `replaced_files_do_not_pile_up_and_a_used_one_stays`. The filters' part was shown only by that run.

## Most of the rise goes at rest

`scripts/soak --rate 1500 --shipments 200000 --connections 128`, with row caches of 16 MiB, went from 1,670 MiB in minute 1 to 2,820 in minute 30, while its segments nearly tripled.
About 600 MiB of that is the program's own file, counted once for each node. The load was then stopped. Anonymous memory fell from 2,175 MiB to 1,358 in 40 s, and to about 1,000 in two minutes,
which is about what minute 1 had. That suggests working memory, such as that of joins over a growing table, and no leak. There is no reading at rest from the start to compare with.

## On tables of a fixed size it levels off

The same command ran for 45 minutes on 59a4b46e, with default caches, and a generator that was patched to read where it would insert. 4.05 million updates were answered, and none wrongly.

| Minutes | Tablets | Memory, MiB | Logs, MiB |
|---|--:|---|---|
| 5 to 16 | 19 | 2,170 to 2,245 | 98 to 143 |
| 25 to 34 | 23 | 2,333 to 2,651 | 120 to 206 |
| 35 to 44 | 23 | 2,492 to 2,706, and 2,516 at the end | 115 to 219 |

The step between them followed splits in minute 17. Other tests shared the machine, and the slowest update took 5.8 s, for a reason that was not found.
