# An extension's function needs no `USAGE`

- **Found by** a model that tested rights.
- **Shows:** `shut.uuid_generate_v4()` runs where PostgreSQL gives `42501`. It shows no data.
- **Cause:** only the schemas of relations and types are checked.
- **Fix:** the check of the names that a client has written covers such calls, in statements and in new definitions.
- **Test:** `tests/faults/fixed/extension_function_needs_no_usage.py`.
