# A failed restore left the backup's locale

- **Found by** a model that tested backups.
- **Showed:** `ILIKE` answered otherwise in the first database afterwards.
- **Cause:** the locale was committed with the tables, and only those were dropped.
- **Fix:** the transaction that drops them sets it back. If others have made objects there meanwhile, it stays, and the command says so.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_restore_leaves_other_locale.py`.
