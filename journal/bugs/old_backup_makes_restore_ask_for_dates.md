# A backup of 0.4.0 made an archive's restore ask for `--trust-dates`

- **Found by** a model that read the fixes to tokens.
- **Showed:** a cluster that had never been down refused to restore its own archive.
- **Cause:** it compared its era with that of its first portable backup, and 0.4.0 noted none.
- **Fix:** a cluster that is still in the era of its founding needs no such note.
- **Cost:** one that was wholly down even before that backup still needs the option, since eras have no dates.
- **Test:** `tests/faults/long/old_backup_makes_restore_ask_for_dates.py`, which needs 0.4.0 and 0.5.0.
