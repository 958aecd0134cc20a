# A volatile column was drawn again for each match

- **Found by** a model that tested the fix that was tried for [volatile_view_computes_rejected_rows](volatile_view_computes_rejected_rows.md).
- **Showed:** 400 distinct ids from a view of 20 rows with `gen_random_uuid()`. 0.2.0 does the same.
- **Cause:** such a view was not held.
- **Fix:** that change was undone.
- **Test:** `tests/faults/fixed/volatile_column_is_drawn_again_for_each_match.py`.
