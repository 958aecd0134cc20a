# An open cursor used up a range's term

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** beside a small cursor, a lease on a million rows had expired when its token came.
- **Cause:** the whole range was read between the grant and the reply.
- **Fix:** only the keys that the cursor may read are compared, and not within the acquire.
- **Test:** `tests/faults/fixed/open_cursor_uses_up_term_of_range_lease.py`.
