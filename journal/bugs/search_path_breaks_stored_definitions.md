# A search path broke stored definitions

- **Found by** a model that tested the fix in `search_path_cannot_put_pg_catalog_last.md`, which brought it in.
- **Showed:** an `INSERT` failed with `0A000` for a type in its table's default.
- **Cause:** the check for a hidden name also ran on stored text.
- **Fix:** views, defaults, checks and `LIKE` are exempt.
- **Cost:** none.
- **Test:** `tests/faults/fixed/search_path_breaks_stored_definitions.py`.
