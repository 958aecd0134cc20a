# An upgrade broke a view over a column of rows

- **Found by** a model that tested upgrades.
- **Showed:** `42P17` after an upgrade from 0.1.0.
- **Cause:** the inner view's outline had `NULL::record`, which does not bind.
- **Fix:** an outline builds a row of NULLs.
- **Cost:** a view that was already saved as unusable must be made again, from the text in its error.
- **Test:** `tests/faults/long/upgrade_breaks_view_over_row_column.py`, and a unit test in `crates/sql/src/resolve/upgrade.rs`.
