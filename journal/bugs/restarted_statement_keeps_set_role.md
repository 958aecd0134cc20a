# A statement that started again kept its `SET ROLE`

- **Found by** a model that tested rights.
- **Showed:** after `SET LOCAL ROLE` and `40001` in a block, the session stayed in that role for good, even once it was revoked.
- **Cause:** the restart assigned the old settings directly, so the role did not follow.
- **Fix:** all settings change through `Session::replace_settings`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/restarted_statement_keeps_set_role.py`, `tests/clients/test_generated_rights.py`.
