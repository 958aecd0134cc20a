# A key that was deleted and inserted again counted as an update

- **Found by** a model that tested slots and clients.
- **Showed:** a publication without `update` sent nothing for it.
- **Cause:** a tablet keeps only a key's last write, and whether it had a row before.
- **Fix:** the gateway remarks on such an insert, if a publication leaves out an operation. Swapped unique values are no longer sent where updates are not.
- **Cost:** the remark needs version 7. An insert after a deleting load is no load there.
- **Test:** `tests/faults/fixed/publication_of_inserts_misses_reinserted_key.py`, and `tests/clients/test_slots_and_migrations.py`.
