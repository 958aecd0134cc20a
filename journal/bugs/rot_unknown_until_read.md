# Rot is unknown until something reads it (open)

- **Found by** a model that reviewed the known limits.
- **Showed:** three shards of a segment were overwritten on disk. `status` stayed healthy until a read or the next scrub reached them.
- **Cause:** a file changes without telling anyone. Only reading it shows that.
- **What was fixed:** scrubs read from the device and not its cache, go on where a restart stopped them, and forget no damage.
- **No fix is possible** for the rest. A healthy cluster and one whose bytes have just rotted differ only in those bytes, so `status` can tell
  them apart only by reading every byte. That takes hours on a large disk, and the first file can rot again before the last is read.
  Scrubbing without a rest would pass the test's small table, and leave the bug as it is for a real one.
- **Test:** `tests/faults/open/rot_unknown_until_read.py`.
