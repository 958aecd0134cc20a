# After a lost lease, an index led to a row that failed its WHERE

- **Found by** a model that tested the fixes to sessions.
- **Showed:** as `lost_lease_doubles_row_by_index`, but the transaction had changed no indexed column.
- **Cause:** that fix vouched only if the index itself was written.
- **Fix:** it vouches if the transaction has any lease or write in the table.
- **Cost:** a round for each such read, and time in proportion to the leases held (`index_read_slows_with_leases_held`). The fix stays, since the old bug gave wrong rows.
- **Test:** `tests/faults/fixed/lost_lease_shows_row_that_fails_where.py`.
