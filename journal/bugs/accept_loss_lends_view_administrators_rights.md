# `accept-loss` lent a view the administrator's rights

- **Found by** a model that tested the latest fixes to backups.
- **Showed:** once a lost grant on such a view was repeated, its reader saw what neither she nor its author may.
- **Cause:** since [that fix](accept_loss_revives_revoked_rights.md), `without_rights` gave views to the administrator too.
- **Fix:** a view of either kind that loses its owner goes to a new role, which has no rights and cannot log in. One that the copy gives to the administrator stays there.
- **Cost:** such a view reads no table, even for a superuser, until it is given an owner. The command says so.
- **Test:** `tests/faults/fixed/accept_loss_lends_view_administrators_rights.py`.
