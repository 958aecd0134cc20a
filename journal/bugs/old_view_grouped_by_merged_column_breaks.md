# An old view that grouped by a `USING` column broke

- **Found by** a model that tested the fix in [using_converts_its_left_side](using_converts_its_left_side.md).
- **Showed:** `42803` or `42P10` where both sides were `char(3)`.
- **Cause:** the right side was taken for one without a length, so the merged column was no longer the left's key.
- **Fix:** the right side is taken only if the left is really converted.
- **Cost:** none.
- **Test:** `tests/faults/long/old_view_grouped_by_merged_column_breaks.py`.
