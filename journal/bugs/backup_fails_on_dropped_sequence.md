# A backup failed if a sequence was dropped as it began

- **Found by** a model that tested the operator's tools.
- **Showed:** `42P01`, with no second try, beside a job that made and dropped a table with a serial key.
- **Cause:** one statement listed the sequences and read each by name, in the newest catalog. Any other change of definition during that
  reading also cost a try, so with many sequences a busy cluster could run out of them.
- **Fix:** each is read by itself, and one that is gone is passed over. All definitions are compared right after the snapshot; for the
  rest of the reading only the backup's own sequences must stay.
- **Cost:** two round trips to the node for each sequence.
- **Test:** `tests/faults/fixed/backup_fails_on_dropped_sequence.py`.
