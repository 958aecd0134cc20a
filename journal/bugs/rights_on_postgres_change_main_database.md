# Rights on the database postgres changed the main one

- **Found by** a model that tested the fix in `database_postgres_is_the_main_one.md`.
- **Showed:** `REVOKE CONNECT ON DATABASE postgres` locked users out of `leasegrid`, and a new owner could drop its tables.
- **Cause:** the other name still worked as the target of a change.
- **Fix:** such a change fails with `42501`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/rights_on_postgres_change_main_database.py`.
