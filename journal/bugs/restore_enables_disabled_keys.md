# A restore enabled disabled foreign keys

- **Found by** a model that tested backups and archives.
- **Showed:** after a restore, a `DELETE` cascaded despite `DISABLE TRIGGER ALL`.
- **Cause:** the script left `disabled_keys` out.
- **Fix:** it adds foreign keys in the order in which they were made, and disables a table's after the last one that was disabled.
- **Cost:** earlier backups lack this for good.
- **Test:** `tests/faults/fixed/restore_enables_disabled_keys.py`, and `test_rules_that_rows_do_not_obey..` in `tests/clients/test_restore.py`.
