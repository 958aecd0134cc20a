# An acquire beside a view failed on an unrelated change

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** a statement that waited for a lease and then read a view got `40001` if any table was made meanwhile.
- **Cause:** that fix brought this in. Views had no versions, so it took any change for one that had replaced a view and put it back.
- **Fix:** views have versions, in a column of their catalog row that was empty.
- **Test:** `tests/faults/fixed/acquire_beside_view_fails_on_unrelated_change.py`.
