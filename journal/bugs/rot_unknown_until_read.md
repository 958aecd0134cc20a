# Rot is unknown until something reads it

- **Found by** a model that reviewed the known limits.
- **Showed:** three shards of a segment were overwritten on disk. `status` stayed healthy until a read or the next scrub reached them.
- **Cause:** a file changes without telling anyone. Only reading it shows that.
- **What was fixed:** scrubs read from the device and not its cache, go on where a restart stopped them, and forget no damage.
- **It cannot be known at once.** A healthy cluster and one whose bytes have just rotted differ only in those bytes, so `status` can tell
  them apart only by reading every byte. That takes hours on a large disk, and the first file can rot again before the last is read.
  Scrubbing without a rest would pass the test's small table, and leave the bug as it is for a real one.
- **Fix:** [a period](../scrub-period.md) bounds how long it stays unknown, `status` is not healthy past it, and `leasegrid scrub` looks now.
- **Tests:** `scrub_keeps_its_period.py` and `scrub_runs_now.py` in `tests/faults/fixed`, and `crates/rows/tests/bad_disks.rs`. They replace a script that wanted
  a report within 30 s with nothing set or asked. The same rot must now be reported within a period of 20 s, and within 30 s of the command.
