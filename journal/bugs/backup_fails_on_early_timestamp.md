# One early timestamp failed every backup

- **Found by** a model that tested the fixes to backups.
- **Showed:** `AT TIME ZONE` stored a time before 4714 BC, and `backup` then failed with `22008`. So did a date made from it. In an
  array it backed up, and never restored.
- **Cause:** both commands read stored values by the rules for input.
- **Fix:** a value that input refuses is read again by `crates/copy/src/stored.rs`, which has no range for times. Clusters of released
  versions hold such values whatever functions give today. We sent 95 extreme values of every type through both commands, and only
  these and [regclass](regclass_restored_as_text.md) did not come back.
- **Cost:** none.
- **Test:** `tests/faults/fixed/backup_fails_on_early_timestamp.py`, and `test_times_that_older_releases_stored_past_the_calendar_come_back`
  in `tests/clients/test_restore.py`.
