# A key share saw half a change of a unique column

- **Found by** a model that tested the fix in [change_of_unique_column_deadlocks_with_child](change_of_unique_column_deadlocks_with_child.md), which brought it in.
- **Showed:** one unique value twice.
- **Cause:** it followed a writer that had not waited for its earlier rows.
- **Fix:** it shows the snapshot's row again.
- **Cost:** [key_share_misses_change_of_unique_column](key_share_misses_change_of_unique_column.md) is open again.
- **Test:** `tests/faults/fixed/key_share_sees_half_a_change_of_unique_column.py`.
