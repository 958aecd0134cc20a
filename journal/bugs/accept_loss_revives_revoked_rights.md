# `accept-loss` brought revoked rights back

- **Found by** a model that read the code and the manual.
- **Showed:** a catalog came from a spare copy that lacked a `REVOKE`. The table was named, but its reader could read again.
- **Cause:** the notes of changes have keys, and not what was changed.
- **Fix:** each named object comes back without its grants. Each named role comes back without its password, powers and memberships.
- **Considered:** noting whole rows and applying them. Their commit may have been refused, and a refused `GRANT` would then hold.
- **Three ways were left,** and each showed on real processes: an object kept the copy's owner, a schema its default privileges, and where the notes were lost too, nothing was taken away. Such an object now goes to the administrator, without default privileges. Without notes, every object and role that comes from the copy counts as changed.
- **What remains:** the administrator keeps the copy's password, since nobody could mend the rest without one.
- **Cost:** rights that were not revoked must be granted again too.
- **Test:** `tests/faults/fixed/accept_loss_names_missed_grants.py`, which had expected the right to return, and `six_lost_disks_undo_revoke_unnamed.py`.
