# A volatile value that kept a key deadlocked

- **Found by** a model that tested the fix in [key_share_misses_change_of_unique_column](key_share_misses_change_of_unique_column.md), which brought it in.
- **Showed:** `40P01` for `SET token = coalesce(token, gen_random_uuid())`.
- **Cause:** any value with a volatile part counted as a change, and any such filter as true.
- **Fix:** the guess computes them, which has no effect. Only a call that acts, if it is reached, counts as a change.
- **Cost:** none.
- **Test:** `tests/faults/fixed/volatile_value_that_keeps_key_deadlocks.py`.
