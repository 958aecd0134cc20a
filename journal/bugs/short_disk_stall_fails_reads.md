# A short stall of several disks failed reads

- **Found by** a model that tested the fix in [hung_disk_hangs_every_scan](hung_disk_hangs_every_scan.md), which brought it in.
- **Showed:** when all disks answered no reads for 8 s, cold scans failed with `58000`, as if shards were lost.
- **Cause:** a reader took a stall for final, like a missing shard.
- **Fix:** it starts the rebuild or asks the fifth store, but also goes on asking the stalled one.
- **Test:** `tests/faults/long/short_disk_stall_fails_reads.py`.
