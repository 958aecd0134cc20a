# A counted FETCH under a row limit ran out of memory

- **Found by** a model that tested the fixes to sessions.
- **Showed:** `53200` for `FETCH 400000`, through a driver with a fetch size.
- **Cause:** the fix for `fetch_ignores_row_limit` kept its rows in the portal.
- **Fix:** the cursor promises its next rows to that portal, which streams them. If the portal is closed, the cursor skips them.
- **Cost:** they are still kept in memory if the cursor locks or calls, or is used or closed before they are read.
- **Test:** `counted_fetch_runs_out_of_memory.py` and `cursor_moves_past_unread_fetch.py` in `tests/faults/fixed`.
