# `lastval()` answered for a sequence that was gone

- **Found by** a model that read the code.
- **Showed:** a value where PostgreSQL gives `55000`, or `42501` without the privilege.
- **Cause:** it never looked at the catalog. And over a subquery, a `setval` counted as a draw.
- **Fix:** it checks as `currval` does, and only a draw chooses its sequence.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_state.py`.
