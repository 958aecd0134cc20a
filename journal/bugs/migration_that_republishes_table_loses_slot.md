# A table that left, was copied and joined again lost its slots

- **Found by** a model that tested slots beside migrations.
- **Showed:** every slot that read it failed with `72000`.
- **Cause:** the new storage had kept no changes from its start, but the reader was sent there by a marker.
- **Fix:** such a table begins afresh in its new storage.
- **Cost:** none.
- **Test:** `tests/faults/fixed/migration_that_republishes_table_loses_slot.py`, and `tests/clients/test_slots_and_migrations.py`.
