# A key with its table's name failed a restore of 0.1.0's backup

- **Found by** a model that tested upgrades.
- **Showed:** `42P07`, and no table came back.
- **Cause:** only the upgrade of a data directory renamed such a key.
- **Fix:** in a restore of such a backup, a key whose name is taken gets the usual one.
- **Cost:** none.
- **Test:** `tests/faults/long/old_backup_with_key_named_as_table_fails.py`, and `test_definitions_that_only_earlier_releases..` in
  `tests/clients/test_restore.py`.
