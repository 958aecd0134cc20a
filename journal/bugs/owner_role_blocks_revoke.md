# A role that may define something could hold up REVOKE for ever

- **Found by** a model that tested the fix in [guest_blocks_revoke.md](guest_blocks_revoke.md).
- **Showed:** a role left a transaction open after `CREATE TABLE`. Every `REVOKE` waited, as did the `ALTER ROLE` that would shut it out.
- **Cause:** one lease, on the catalog's version, was held from a transaction's first change to its end.
- **Fix:** definitions have a lease of their own, and the version is leased only to commit. A superuser who takes rights away waits half a second
  for the first, and then does without. The open transaction takes over those changes, before its next statement and at its commit.
  Ending that transaction instead would let a new password undo hours of a table's copy.
- **Cost:** two more rounds to the catalog for a change of definition. The open transaction fails with `40001` if it changed the same rights.
  A superuser's transaction that passes one, and then defines something, can deadlock with it.
- **Test:** `lost_rights.story`, and `owner_role_blocks_revoke.py`.
