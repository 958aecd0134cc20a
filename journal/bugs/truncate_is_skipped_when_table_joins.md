# A `TRUNCATE` was not sent by the transaction that published its table

- **Found by** a model that tested slots and clients.
- **Showed:** a reader kept the old rows beside the new.
- **Cause:** only a table that had kept its changes before got a marker.
- **Fix:** so does one that moves to new storage after it has joined.
- **Cost:** none.
- **Test:** `tests/faults/fixed/truncate_is_skipped_when_table_joins.py`, and `tests/clients/test_slots_and_migrations.py`.
