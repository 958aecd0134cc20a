# Legal rows that could not be backed up or restored

- **Found by** a model that tested the operator's tools.
- **How it showed.** A `text[]` of 9 MiB of backslashes backed up and never restored, and so did a row near 16 MiB after
  `ADD COLUMN .. DEFAULT`. A long `float8[]`, wide `char(n)` columns, or JSON that functions had nested past 256 made
  every backup fail.
- **Cause.** Rows that the cluster already held were checked again against the limits for new input: 32 MiB as COPY
  text, 16 MiB as a row, and the depth of JSON.
- **Fix.** Neither command applies those limits, and `char(n)` travels without its padding. Existing backups load too.
- **Also.** A column of `regclass`, which `CREATE TABLE AS` can make, failed every backup. Its names are now saved, and
  restored as `text` with a message.
- **Cost.** A restored row can pass 16 MiB by its added defaults. As before the backup, it cannot be updated without
  shrinking.
- **Test.** `tests/faults/fixed/backup_that_cannot_be_restored.py`, and `test_hard_values_come_back` in
  `tests/clients/test_restore.py`.
