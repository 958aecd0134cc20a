# A SERIALIZABLE `FETCH` failed for a key that it never read

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a needless `40001` inside the transaction.
- **Cause:** such a cursor counted as reading its whole tables.
- **Fix:** it has the ranges of its lookups and scans, as at the other levels.
- **Tried, and undone:** checking only held cursors at that level. That [hid a write](serializable_cursor_hides_write_after_lease_ends.md).
- **Cost:** none.
- **Test:** `tests/faults/fixed/serializable_fetch_fails_for_key_it_never_reads.py`, and the generated stories, which no longer tolerate it.
