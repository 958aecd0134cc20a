# A large `FOR KEY SHARE` cursor runs out of memory (open)

- **Found by** a model that tested the fix in [key_share_cursor_fails_for_plain_update](key_share_cursor_fails_for_plain_update.md), which brought it in.
- **Shows:** `53200` from `DECLARE`.
- **Cause:** the cursor collects all its results as it opens, and they cannot spill.
- **A fix** is that of [key_share_scan_never_ends_beside_writers](key_share_scan_never_ends_beside_writers.md), which lets the cursor stream.
- **Test:** `tests/faults/open/key_share_cursor_runs_out_of_memory.py`.
