# A trigger that was older than a generated column failed the restore

- **Found by** a model that tested backups.
- **Showed:** `42P17` at the restore's last step.
- **Cause:** a restore repeated a check that only `CREATE TRIGGER` makes.
- **Fix:** it skips that check, and keeps a condition that it cannot read as one that fails, as it does a check's.
- **Cost:** none.
- **Test:** `tests/faults/fixed/trigger_before_generated_column_fails_restore.py`.
