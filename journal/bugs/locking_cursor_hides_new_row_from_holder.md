# A locking cursor hid a new row from a holder

- **Found by** a model that tested cursors under leases.
- **Showed:** a `FETCH` lacked rows that were inserted, or made to match, before its connection leased them.
- **Cause:** a locked table was not compared, though a lock reads again only the rows that the old snapshot found.
- **Fix:** it is compared like any other.
- **Cost:** `40001` also for a changed row that the lock would have read again.
- **Test:** `tests/faults/fixed/locking_cursor_hides_new_row_from_holder.py`.
