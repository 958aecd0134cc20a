# A cascade that kept its rows' keys deadlocked with their children

- **Found by** a model that tested the fix in [key_share_misses_change_of_unique_column](key_share_misses_change_of_unique_column.md), which brought it in.
- **Showed:** `40P01`, where a tenant's column is in both the foreign key and the primary key.
- **Cause:** the cascade kept key shares out if it set any column of a key, even to the same value.
- **Fix:** it compares the parents' old and new values.
- **Cost:** none.
- **Test:** `tests/faults/fixed/cascade_that_keeps_key_deadlocks_with_child.py`.
