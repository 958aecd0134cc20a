# A flush of other rows fails a `FETCH`

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** `40001` from a `FETCH` under a lease on a row that nobody has written, once its tablet has flushed.
- **Cause:** segments keep no times, so a flushed row counts as written when its tablet's last flushed row was.
- **Fix and cost:** those of [move_after_flush_fails_repeatable_read](move_after_flush_fails_repeatable_read.md).
- **Test:** `tests/faults/fixed/flush_of_other_rows_fails_fetch.py`.
