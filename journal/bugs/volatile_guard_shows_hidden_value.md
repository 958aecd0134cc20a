# A view's volatile condition let an error show a hidden value

- **Found by** a model that tested the fix in [error_shows_row_that_join_hides](error_shows_row_that_join_hides.md).
- **Showed:** a cast ran before the view's `opens <= clock_timestamp()`.
- **Cause:** that condition stays above its scan, and the view had no fence.
- **Fix:** it has one.
- **Cost:** none.
- **Test:** `tests/faults/fixed/volatile_guard_shows_hidden_value.py`.
