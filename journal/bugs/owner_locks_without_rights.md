# An owner locked its table without rights

- **Found by** a model that tested the fix in [old_owner_keeps_restored_rights](old_owner_keeps_restored_rights.md).
- **Showed:** `LOCK` and `REINDEX` succeeded after `REVOKE ALL` from the owner. PostgreSQL 18 refuses both.
- **Cause:** an owner passed the check whatever it had revoked.
- **Fix:** to lock, it needs `UPDATE`, `DELETE`, `TRUNCATE` or PostgreSQL's `MAINTAIN`, and to reindex the last. No statement here can name that right, and only
  `ALL` changes `USAGE` on a table. So `USAGE` stands for it, and catalogs and backups keep their form.
- **Test:** `tests/faults/fixed/owner_locks_without_rights.py`.
