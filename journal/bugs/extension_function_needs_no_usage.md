# An extension's function needs no `USAGE` (open)

- **Found by** a model that tested rights.
- **Shows:** `shut.uuid_generate_v4()` runs where PostgreSQL gives `42501`. It shows no data.
- **Cause:** only the schemas of relations and types are checked.
- **No fix was tried.**
- **Test:** `tests/faults/open/extension_function_needs_no_usage.py`.
