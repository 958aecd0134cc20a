# A SERIALIZABLE statement outlived its view

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** a statement outside a block, or `CREATE TABLE AS`, committed after its view was replaced.
- **Cause:** only planned statements in blocks remembered what their names meant.
- **Fix:** a lone write and `CREATE TABLE AS` do too, so their commits check it.
- **Test:** `tests/faults/fixed/serializable_statement_outlives_its_view.py`.
