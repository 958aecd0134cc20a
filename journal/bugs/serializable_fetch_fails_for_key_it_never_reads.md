# A SERIALIZABLE `FETCH` failed for a key that it never read (open)

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a needless `40001` inside the transaction.
- **Cause:** such a cursor counted as reading its whole tables.
- **Tried, and undone:** checking only held cursors at that level. That [hid a write](serializable_cursor_hides_write_after_lease_ends.md). It needs the real ranges of a SERIALIZABLE lookup.
- **Test:** `tests/faults/open/serializable_fetch_fails_for_key_it_never_reads.py`.
