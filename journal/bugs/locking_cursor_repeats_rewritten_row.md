# A locking cursor gave a row that its transaction had rewritten

- **Found by** a model that tested clients and connectors.
- **Showed:** only if the row was also written before the cursor, and the later write left the same values.
- **Cause:** the two writes were compared by value.
- **Fix:** they are compared by identity.
- **Test:** `tests/faults/fixed/locking_cursor_repeats_rewritten_row.py`.
