# An old owner kept rights that had been granted back

- **Found by** a model that tested the day's changes against PostgreSQL 18.
- **Showed:** after `REVOKE` from an owner, `GRANT` back and `ALTER .. OWNER`, the old owner could still delete, and could not be dropped.
  An owner that had revoked its own rights could not `LOCK` its table or define a view over it.
- **Cause:** a grant to the owner was also kept as a plain grant, which a change of owner left alone. `LOCK` and `CREATE VIEW` asked an owner for `UPDATE` and `SELECT`.
- **Fix:** a grant to the owner only undoes a revoke. A change of owner folds the grants of both owners into the owner's rights, so those in older catalogs go too.
  An owner may always lock its table and define a view over it; reading the view is still checked.
- **What is left:** a grant that an earlier change of owner left behind looks like any other, and must be revoked. For `LOCK`, see [owner_locks_without_rights](owner_locks_without_rights.md).
- **Test:** `test_an_owners_rights_pass_on_with_the_table` in `tests/clients/test_differential_sessions.py`, and `tests/faults/fixed/old_owner_keeps_restored_rights.py`.
