# A cursor on a copied table hid a write

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** after `ALTER .. TYPE` or `TRUNCATE`, a held cursor gave the holder an old row.
- **Cause:** cursor and lease were matched by storage.
- **Fix:** they are matched by the table's oid, and other storage counts as written.
- **Test:** `tests/faults/fixed/cursor_on_copied_table_hides_write_from_holder.py`.
