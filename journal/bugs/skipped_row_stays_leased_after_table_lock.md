# A skipped row stayed leased after `LOCK TABLE`

- **Found by** seed 1387 of the generated stories.
- **Showed:** `FOR UPDATE NOWAIT` failed on a row that `DO NOTHING` had skipped.
- **Cause:** the statement started again with its lease, and gave up only those of its last attempt.
- **Fix:** it gives up those since its first attempt, if it locks nothing else. A batch that starts again gives up all of its own.
- **Cost:** a round when a batch fails.
- **Test:** `tests/faults/fixed/skipped_row_stays_leased_after_table_lock.py`.
