# A SERIALIZABLE held cursor hid a write

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** after its commit, it gave the holder an old row.
- **Cause:** it was not checked, though its leases had ended.
- **Fix:** it is checked, over its whole tables.
- **Test:** `tests/faults/fixed/serializable_held_cursor_hides_write_from_holder.py`.
