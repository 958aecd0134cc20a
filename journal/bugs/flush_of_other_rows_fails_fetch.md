# A flush of other rows fails a `FETCH` (open)

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Shows:** `40001` from a `FETCH` under a lease on a row that nobody has written, once its tablet has flushed.
- **Cause:** segments keep no times, so a flushed row counts as written when its tablet's last flushed row was.
- **No fix was tried.** Comparing the rows themselves needs a snapshot, which a cursor that has read ahead no longer has. The fix stays, since its bug lost updates.
- **Test:** `tests/faults/open/flush_of_other_rows_fails_fetch.py`.
