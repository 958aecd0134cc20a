# A deletion spelt its key otherwise than the insert

- **Found by** a model that tested slots and clients.
- **Showed:** `1.50` was deleted as `1.5`, so a reader that matches text kept the row.
- **Cause:** a deletion had only the encoded key.
- **Fix:** where a published key can be spelt in several ways, a deletion carries its row.
- **Cost:** those deletions are no loads, and take the general path.
- **Test:** `tests/faults/fixed/slot_respells_key_of_deletion.py`.
