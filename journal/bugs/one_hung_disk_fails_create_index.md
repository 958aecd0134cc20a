# One hung disk fails `CREATE INDEX` (open)

- **Found by** a model that tested the fix in [short_disk_stall_fails_reads](short_disk_stall_fails_reads.md). Earlier builds have it too.
- **Shows:** `53000` after about 13 s, on 300,000 rows with 256 MiB nodes and 1 MiB segments. With that node dead instead, it succeeds.
- **Cause,** by reading: each segment that picks the hung store waits 2 s before a spare takes its shard, and nothing remembers that. So flushes do not keep up.
- **No fix was tried.** Placement could pass over a store that was late lately.
- **Test:** `tests/faults/open/one_hung_disk_fails_create_index.py`.
