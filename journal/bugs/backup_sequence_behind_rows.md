# A backup's sequence was behind its rows

- **Found by** a model that tested the operator's tools.
- **How it showed.** After `TRUNCATE .. RESTART IDENTITY` during a backup, the restored sequence gave out the keys of
  restored rows.
- **Cause.** Sequences were read at the end, on the assumption that they only rise.
- **Fix.** They are read just before and just after the snapshot is taken, and before any table. If one went back in
  between, the backup starts again. A table that is emptied before it is read does the same.
- **Also.** A sequence that was restarted at its minimum came back a step ahead. Backups now hold its next value too.
- **Cost.** A second connection. A sequence that rises and is set back, but not below where it was, all between those
  two readings, goes unnoticed.
- **Test.** `tests/faults/fixed/backup_sequence_behind_rows.py`, and
  `test_changes_during_a_backup_neither_fail_nor_tear_it` in `tests/clients/test_restore.py`.
