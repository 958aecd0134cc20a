# A cursor missed a write that was being saved

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** on a busy row, the holder still fetched an old value in most rounds.
- **Cause:** the cursor was taken to show all writes up to its node's clock, but a short read does not wait for one that is being saved.
- **Fix:** for a read without a snapshot, the portal notes the last write that it showed of those keys.
- **Test:** `tests/faults/fixed/cursor_misses_write_that_was_being_saved.py`.
