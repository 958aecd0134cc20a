# Inserts before a `TRUNCATE` were not sent

- **Found by** a model that tested slots and clients.
- **Showed:** a publication of inserts lost them without an error.
- **Cause:** the reader passed the marker, and read only the new storage.
- **Fix:** it first sends the commit's writes to the old storage. Writes to storage in between are refused if no truncation is sent.
- **Cost:** none for other transactions.
- **Test:** `tests/faults/fixed/truncate_swallows_inserts_of_its_transaction.py`, and `tests/clients/test_slots_and_migrations.py`.
