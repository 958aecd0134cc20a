# `CREATE TABLE AS` from a view failed beside an unrelated change

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** one in four got `40001` in a block, beside nine other changes a second.
- **Cause:** that of [acquire_beside_view_fails_on_unrelated_change](acquire_beside_view_fails_on_unrelated_change.md).
- **Fix:** the same.
- **Test:** `tests/faults/fixed/create_table_as_fails_beside_unrelated_change.py`.
