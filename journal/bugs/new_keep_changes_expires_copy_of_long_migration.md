# A new `keep_changes` expired a long migration's copy

- **Found by** a model that tested the known bugs.
- **Showed:** `72000` for a reader that was 5 s behind.
- **Cause:** only the tablets knew of the copy's extra time, so each new limit took it away.
- **Fix:** whoever sets a limit works that time out again, from the storage's first change and the time of the move. So do a start and a stop of archiving.
- **Cost:** one read of changes for each table that was copied within its limit.
- **Test:** `tests/faults/fixed/new_keep_changes_expires_copy_of_long_migration.py`.
