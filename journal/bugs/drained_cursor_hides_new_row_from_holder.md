# A drained cursor hid a new row from a holder

- **Found by** a model that tested cursors under leases.
- **Showed:** a holder was told that there were no more rows, though one had been inserted before its grant.
- **Cause:** a cursor with no row left was not checked.
- **Fix:** it is checked until a `FETCH` has reported its end.
- **Cost:** none to speak of.
- **Test:** `tests/faults/fixed/drained_cursor_hides_new_row_from_holder.py`, and `cursors_and_leases.story`.
