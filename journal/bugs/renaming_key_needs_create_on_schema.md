# Renaming a key needed CREATE

- **Found by** a model that tested the fix in `owner_creates_in_schema_without_create.md`, which brought it in.
- **Showed:** `RENAME CONSTRAINT` gave `42501`, where PostgreSQL allows it.
- **Cause:** it gives the key's index a new name.
- **Fix:** that statement is exempt, as in PostgreSQL.
- **Cost:** none.
- **Test:** `tests/faults/fixed/renaming_key_needs_create_on_schema.py`.
