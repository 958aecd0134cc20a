# A large `FOR KEY SHARE` cursor runs out of memory

- **Found by** a model that tested the fix in [key_share_cursor_fails_for_plain_update](key_share_cursor_fails_for_plain_update.md), which brought it in.
- **Showed:** `53200` from `DECLARE`.
- **Cause:** the cursor collects all its results as it opens, and they cannot spill.
- **Fix:** owners [say which kind of writer changed a row](../key-shares.md), so it neither starts again nor leases ahead.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/key_share_cursor_runs_out_of_memory.py`.
