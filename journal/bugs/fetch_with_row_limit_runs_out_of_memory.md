# FETCH ALL under a row limit ran out of memory

- **Found by** a model that tested the fixes to sessions.
- **Showed:** `53200` for a large cursor, through a driver with a fetch size.
- **Cause:** the fix for `fetch_ignores_row_limit` kept all the rows in the portal.
- **Fix:** `FETCH ALL` hands the cursor's stream to its portal. A counted `FETCH` under a limit still keeps its rows.
- **Test:** `tests/faults/fixed/fetch_with_row_limit_runs_out_of_memory.py`.
