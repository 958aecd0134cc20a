# A locking cursor hid a write

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** a cursor that locked one table, or called a function, gave the holder an old row of another.
- **Cause:** such cursors were not checked.
- **Fix:** all are, but for the tables that they lock.
- **Test:** `tests/faults/fixed/locking_cursor_hides_write_from_holder.py`.
