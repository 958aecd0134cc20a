# A paged `EXECUTE` or `FETCH` hid a write

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** under a driver's row limit, those gave the holder an old row.
- **Cause:** their portals did not know what their rows were read from.
- **Fix:** `EXECUTE` notes that too, and a `FETCH` inherits it from its cursor.
- **Test:** `tests/faults/fixed/paged_execute_or_fetch_hides_write_from_holder.py`.
