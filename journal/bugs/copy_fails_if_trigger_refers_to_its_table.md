# A trigger could not make a foreign key to its own table

- **Found by** a model that tested the fixes to functions.
- **Showed:** `55006` for a `COPY` that 0.6.0 and PostgreSQL take. An `INSERT` failed on 0.6.0 too.
- **Cause:** any new version of a table in use counted as a new layout.
- **Fix:** a version that differs only in rights, comments, triggers or the keys that refer to it does not.
- **Cost:** none.
- **Test:** `copy_fails_if_trigger_refers_to_its_table.py`, `table_in_use` in `tests/clients/test_stored_calls.py`.
