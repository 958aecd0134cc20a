# An old view with `USING` broke

- **Found by** a model that tested the fix which brought it in.
- **Showed:** a view of 0.4.0 that groups by the left side's column failed with `42803`.
- **Cause:** 8aa85757 made an inner `USING` take the side that needs no conversion, as PostgreSQL does.
- **Fix:** that is undone.
- **Cost:** none, since [using_converts_its_left_side](using_converts_its_left_side.md) was fixed again.
- **Test:** `tests/faults/long/old_view_with_using_breaks.py`, which needs 0.4.0.
