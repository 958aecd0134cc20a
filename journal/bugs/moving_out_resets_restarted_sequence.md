# The steps for moving to PostgreSQL lost a restarted sequence

- **Found by** a model that tested slots and clients.
- **Showed:** a sequence that was restarted at 101, and not used since, began at 1 on PostgreSQL.
- **Cause:** the manual's query read only the last value that was given out, which is NULL then.
- **Fix:** it falls back on the next value, and passes `is_called`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/moving_out_resets_restarted_sequence.py`.
