# An open snapshot called a function that was revoked and dropped

- **Found by** a model that tested rights.
- **Showed:** a REPEATABLE READ block went on running a dropped `SECURITY DEFINER` function.
- **Cause:** a dropped entry stayed in the snapshot's catalog, with its old grants.
- **Fix:** [routines follow the latest catalog](../execute-right.md), and a dropped schema loses its grants.
- **Cost:** None.
- **Test:** `tests/faults/fixed/open_snapshot_calls_revoked_and_dropped_function.py`, `tests/clients/test_generated_rights.py`.
