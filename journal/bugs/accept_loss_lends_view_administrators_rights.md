# `accept-loss` lends a view the administrator's rights (open)

- **Found by** a model that tested the latest fixes to backups.
- **Shows:** once a lost grant on such a view is repeated, its reader sees what neither she nor its author may.
- **Cause:** since [that fix](accept_loss_revives_revoked_rights.md), `without_rights` gives views to the administrator too. The fix stays, as this needs a new grant and the old bug did not.
- **No fix was tried.**
- **Test:** `tests/faults/open/accept_loss_lends_view_administrators_rights.py`.
