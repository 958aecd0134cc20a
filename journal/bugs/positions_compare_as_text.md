# Positions did not compare

- **Found by** a model that tested slots and clients.
- **Showed:** `confirmed_flush_lsn >= pg_current_wal_lsn()` could be true of a lagging slot.
- **Cause:** they are text, and had no leading zeros.
- **Fix:** each half has eight digits.
- **Cost:** none.
- **Test:** `tests/faults/fixed/positions_compare_as_text.py`.
