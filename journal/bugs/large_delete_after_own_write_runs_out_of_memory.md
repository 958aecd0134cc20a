# A large delete ran out of memory after a write in its range

- **Found by** a model that tested the fix in [key_share_sees_half_behind_idle_delete](key_share_sees_half_behind_idle_delete.md), which brought it in.
- **Showed:** `53200` in a table that is referred to.
- **Cause:** the written key is leased by itself, and only a list of nothing but ranges was read in parts.
- **Fix:** that is decided before the range is cut.
- **Cost:** none.
- **Test:** `tests/faults/fixed/large_delete_after_own_write_runs_out_of_memory.py`.
