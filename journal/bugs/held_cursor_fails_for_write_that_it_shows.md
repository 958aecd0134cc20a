# A held cursor fails for a write that it shows (open)

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), whose first design brought it in.
- **Shows:** a needless `40001` under a lease on a row that the cursor's own transaction wrote before declaring it.
- **Cause:** that write gets the time of the commit, which is after the cursor opened.
- **Not fixed.** The commit would have to tell the cursor which of its writes it shows.
- **Test:** `tests/faults/open/held_cursor_fails_for_write_that_it_shows.py`.
