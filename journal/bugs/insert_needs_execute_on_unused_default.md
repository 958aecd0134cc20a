# An `INSERT` needed the right to a default that it did not use

- **Found by** a model that tested rights.
- **Showed:** `42501`, though the column was given a value.
- **Cause:** every column's default was bound.
- **Fix:** a default is bound once a row needs it.
- **Cost:** None.
- **Test:** `tests/faults/fixed/insert_needs_execute_on_unused_default.py`, `tests/clients/test_generated_rights.py`.
