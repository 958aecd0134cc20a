# A hung disk hung every scan

- **Found by** a model that tested the operator's tools.
- **Showed:** with one disk of eight answering no reads, every scan and `backup` waited without end, and `status` said healthy.
- **Cause:** a scan runs where its shard is, and read it on its own thread, where no timer could fire. Other nodes hedged only after a minute, for each read.
- **Fix:** a read that the page cache cannot answer runs on a blocking thread. It fails once the disk has finished no read for 5 s, and the reader rebuilds.
  `status` has a problem for such a disk while it holds shards.
- **Cost:** two hand-offs between threads for a read from the device. Warm reads are as before. Not measured.
- **Left:** the shards stay there until the node is stopped.
- **Test:** `tests/faults/long/hung_disk_hangs_every_scan.py`, and a test in `crates/segment/src/store/reads.rs`.
