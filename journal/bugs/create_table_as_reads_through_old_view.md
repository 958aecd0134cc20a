# `CREATE TABLE AS` read through an old view

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** 31 of 76 tables had new rows seen through the old view.
- **Cause:** it noted what its names meant only after it had waited for storage, from a later catalog than its plan's.
- **Fix:** binding a query returns those meanings with it.
- **Test:** `tests/faults/fixed/create_table_as_reads_through_old_view.py`.
