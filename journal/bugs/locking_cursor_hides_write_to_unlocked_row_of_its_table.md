# A locking cursor hid a write to a row that it did not lock

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** by a self-join or a subquery, it gave the holder an old row of the locked table.
- **Cause:** no read of a locked table was checked.
- **Fix:** only a table that is read once is left out.
- **Test:** `tests/faults/fixed/locking_cursor_hides_write_to_unlocked_row_of_its_table.py`.
