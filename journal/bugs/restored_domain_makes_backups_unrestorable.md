# A restored domain came before its enum in backups

- **Found by** a model that tested the operator's tools.
- **Showed:** `restore` failed with `42704`.
- **Cause:** types were listed by number, and a restore can renumber a base.
- **Fix:** each is listed after its bases.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_domain_makes_backups_unrestorable.py`.
