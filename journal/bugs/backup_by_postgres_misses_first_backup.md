# A backup through the database postgres saved no note of itself

- **Found by** a model that tested the fix in `database_postgres_is_the_main_one.md`, which brought it in.
- **Showed:** the backup warned that tokens may fall.
- **Cause:** the note counted as a change to the database.
- **Fix:** it belongs to the cluster, and is allowed.
- **Cost:** none.
- **Test:** `tests/faults/fixed/backup_by_postgres_misses_first_backup.py`.
