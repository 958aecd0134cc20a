# An open snapshot called a function that was revoked and dropped

- **Found by** a model that tested rights.
- **Showed:** a REPEATABLE READ block went on running a dropped `SECURITY DEFINER` function.
- **Cause:** a dropped entry stayed in the snapshot's catalog, with its old grants.
- **Fix:** [a call of a dropped routine fails](../execute-right.md) with `40001`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/open_snapshot_calls_revoked_and_dropped_function.py`, `tests/clients/test_generated_rights.py`.
