# A failed restore left the backup's settings

- **Found by** a model that tested the fixes to backups, archives and imports.
- **Showed:** they stayed after its tables were dropped.
- **Cause:** they were saved with the new roles, before the rows.
- **Fix:** they are set in the last transaction.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_restore_leaves_database_settings.py`.
