# A held cursor could lock

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `WITH HOLD .. FOR UPDATE` was accepted, though its locks end with the transaction.
- **Cause:** nothing checked for it.
- **Fix:** it is refused with `0A000`, as in PostgreSQL.
- **Test:** `tests/faults/fixed/held_cursor_may_lock.py`.
