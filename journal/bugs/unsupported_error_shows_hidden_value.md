# Some classes of error still showed a hidden value

- **Found by** a model that tested the fix in [error_shows_row_that_join_hides](error_shows_row_that_join_hides.md).
- **Showed:** `encode('a', body)` printed any `body` that a view hid.
- **Cause:** the copy of a reader's condition caught only the classes 21, 22 and 42, and so did lookups.
- **Fix:** both now also catch 0A, 23, 3D, 3F and 54.
- **Cost:** none.
- **Test:** `tests/faults/fixed/unsupported_error_shows_hidden_value.py`.
