# A restore to a reading had a later commit

- **Found by** a model that tested restores.
- **Showed:** just after a leap, `--to-clock` lacked a row that was deleted after the reading.
- **Cause:** no owner had heard of the reading, so they went on committing below it.
- **Fix:** every owner is met again before it is returned.
- **Cost:** One more round for `leasegrid_clock(0)`.
- **Test:** `tests/faults/fixed/restore_to_clock_has_later_commit.py`.
