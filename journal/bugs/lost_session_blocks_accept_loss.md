# A lost session blocked `accept-loss`

- **Found by** a model that tested the fixes to backups, archives and imports.
- **Showed:** it failed since a lost node did not answer.
- **Cause:** it insisted on ending a session there.
- **Fix:** it goes on, and waits for the temporary tables to be swept up.
- **Cost:** none.
- **Test:** `tests/faults/fixed/lost_session_blocks_accept_loss.py`.
