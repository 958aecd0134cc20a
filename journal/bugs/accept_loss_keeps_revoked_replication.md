# `accept-loss` kept a role's `REPLICATION`

- **Found by** a model that tested `accept-loss`.
- **Showed:** a role could use slots again, though that had been revoked.
- **Cause:** the powers to clear were listed by hand, and the rest of the role was copied.
- **Fix:** `Role::without_powers` names every field, so a new one does not compile until it is handled.
- **Cost:** none.
- **Test:** `tests/faults/fixed/accept_loss_keeps_revoked_replication.py`.
