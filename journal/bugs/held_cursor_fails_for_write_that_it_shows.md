# A held cursor failed for a write that it showed

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** a needless `40001` under a lease on a row that the cursor's own transaction wrote before declaring it.
- **Cause:** that write gets the time of the commit, which is after the cursor opened.
- **Fix:** the cursor keeps those writes, and a key whose saved row equals its write is not compared by time.
- **Cost:** their memory, until the cursor is closed.
- **Test:** `tests/faults/fixed/held_cursor_fails_for_write_that_it_shows.py`, and the generated stories.
