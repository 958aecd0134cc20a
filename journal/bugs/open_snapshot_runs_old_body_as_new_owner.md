# An open snapshot ran an old body as its new owner

- **Found by** a model that tested rights.
- **Showed:** the administrator replaced a role's `SECURITY DEFINER` function and took it over. The role's open block ran its own old body as the administrator.
- **Cause:** the snapshot's definition was joined to the latest owner.
- **Fix:** [a replaced body never runs with another role's rights](../execute-right.md).
- **Cost:** Such a call fails with `40001`.
- **Test:** `tests/faults/fixed/open_snapshot_runs_old_body_as_new_owner.py`, `tests/clients/test_generated_rights.py`.
