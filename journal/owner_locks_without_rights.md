# An owner locks its table without rights (open)

- **Found by** a model that tested the fix in [old_owner_keeps_restored_rights](old_owner_keeps_restored_rights.md).
- **Shows:** `LOCK` succeeds after `REVOKE ALL` from the owner, which PostgreSQL 18 refuses.
- **Cause:** an owner passes the check for `LOCK` whatever it has revoked.
- **No fix was tried.**
- **Test:** `tests/faults/open/owner_locks_without_rights.py`.
