# A restore took `public` from its owner

- **Found by** a model that tested the fixes to backups, archives and imports.
- **Showed:** a role that had been dropped got it back.
- **Cause:** `OWNER TO` counted as only adding a right to a new role.
- **Fix:** it is left out, and printed.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_takes_public_from_its_owner.py`.
