# A flush and a move failed REPEATABLE READ for a row that nobody wrote

- **Found by** the generated stories, in their runs with flushes and moves.
- **Showed:** `40001` from an `UPDATE`, once the row's tablet had flushed later writes of other rows and changed owner.
- **Cause:** segments keep no times. A key that was in no memtable counted as written when the tablet's last flushed or loaded row was.
- **Fix:** a manifest has *stamps*: for each stretch of keys, a time at or above its last write. Flushes and loads add to them, and they pass through the log, splits and merges.
  Past 16 KiB, the stretches that are narrowest, oldest or closest in time take a neighbour's later time. So an error can be needless, but none is missed.
- **Argued against:** comparing values misses an update that changes nothing, or that was undone. A time for each row is exact, but changes the segments' format, and archives'.
- **What remains:** over some hundreds of scattered writes in one tablet blur the rows between them, and a load stamps each file's whole range: `scattered_writes_fail_repeatable_read`.
- **Cost:** up to 16 KiB of log with each checkpoint and list of segments, a pass over the keys in each flush, and a binary search in a read that misses the row cache. It starts at `finalize`.
- **Tests:** `tests/faults/fixed/move_after_flush_fails_repeatable_read.py`, `crates/tablet/tests/owner/stamps.rs`, and the model in `crates/rows/tests/rows/model.rs`, which demands that no time is too low.
