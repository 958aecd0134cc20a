# A restored table repeated values long after `setval`

- **Found by** a model that tested the known bugs.
- **Showed:** a sequence was set back to 1, and had reached 900 again. The restored table had 1000 rows, and got 901.
- **Cause:** an archived counter can be ahead of the true one, so one that is a little behind passed for never having been set.
- **Fix:** in that doubt the restore moves the sequence on to the archived number. It also compares the true count, and not the row that runs ahead of it.
- **Cost:** a restore of a moment when the sequence was busy can skip values.
- **Test:** `tests/faults/fixed/restored_table_repeats_values_long_after_setval.py`.
