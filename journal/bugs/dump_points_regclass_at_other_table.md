# A dump pointed a `regclass` at another table

- **Found by** a model that tested the latest fixes to backups.
- **Showed:** after a rename and a new table of the old name, the loaded value silently meant the new table.
- **Cause:** a stored value prints the name that it had then, and ca13cd3a trusted that name.
- **Fix:** that commit is undone.
- **Cost:** [such dumps are refused](dump_with_regclass_does_not_restore.md) again.
- **Test:** `tests/faults/fixed/dump_points_regclass_at_other_table.py`.
