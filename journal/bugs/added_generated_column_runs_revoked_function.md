# A new generated column computed a revoked function

- **Found by** a model that tested the fixes to rights.
- **Showed:** a role without `EXECUTE` read a function's results from a generated column of its own table. A new check or index and `ON DELETE SET DEFAULT` computed it too.
- **Cause:** these bind without a session, so nothing asked for the right to an inlined function.
- **Fix:** each asks for the right to every function that its definition names. A restore does not.
- **Cost:** an index needs the right even if its table is empty, since no write asks again.
- **Test:** `added_generated_column_runs_revoked_function.py`, `rights_to_compute` in `tests/clients/test_stored_calls.py`.
