# `PREPARE` looked for its types in `public`

- **Found by** a model that compared types and schemas with PostgreSQL.
- **Showed:** `42704`, or silently the type of the same name there.
- **Cause:** it used the catalog without the search path.
- **Fix:** it uses the path.
- **Cost:** none.
- **Test:** `tests/faults/fixed/prepare_ignores_search_path_for_types.py`, and `tests/clients/test_differential_state.py`.
