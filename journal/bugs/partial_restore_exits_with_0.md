# A partial restore exited with 0

- **Found by** a model that tested backups.
- **Showed:** a restore left out a row with NULL in its key, said so, and exited with 0. A script took it for whole.
- **Cause:** the count of such rows reached only the summary.
- **Fix:** it keeps the tables, prints the summary, and then fails with status 1.
- **Cost:** none.
- **Test:** `tests/faults/fixed/partial_restore_exits_with_0.py`. `test_blanked_rows_do_not_keep_the_others_out` now expects that status.
