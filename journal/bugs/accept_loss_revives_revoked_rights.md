# `accept-loss` brought revoked rights back

- **Found by** a model that read the code and the manual.
- **Showed:** a catalog came from a spare copy that lacked a `REVOKE`. The table was named, but its reader could read again.
- **Cause:** the notes of changes have keys, and not what was changed.
- **Fix:** each named object comes back without its grants. Each named role comes back without its password, powers and memberships.
- **Considered:** noting whole rows and applying them. Their commit may have been refused, and a refused `GRANT` would then hold.
- **What remains:** an object keeps the copy's owner and default privileges. Where the notes themselves are lost, `accept-loss` says that any change may be missing, and takes nothing away.
- **Cost:** rights that were not revoked must be granted again too.
- **Test:** `tests/faults/fixed/accept_loss_names_missed_grants.py`, which had expected the right to return.
