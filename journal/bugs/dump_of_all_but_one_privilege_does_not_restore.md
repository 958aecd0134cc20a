# A dump of all privileges but one did not restore

- **Found by** a model that tested the operator's tools.
- **Showed:** `pg_restore` failed with `0A000` at `GRANT .. REFERENCES,TRIGGER,MAINTAIN`.
- **Cause:** the catalog shows those after `GRANT ALL`, but `GRANT` did not know them.
- **Fix:** it takes them together, as they are stored.
- **Cost:** none.
- **Test:** `tests/faults/fixed/dump_of_all_but_one_privilege_does_not_restore.py`.
