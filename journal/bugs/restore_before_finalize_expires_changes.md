# A restore before `finalize` expired changes

- **Found by** a model that tested the fix which brought it in.
- **Showed:** a feed got `72000` for changes that were seconds old.
- **Cause:** an archive restore in place now leaps by the dates, and version 4 cannot note a leap.
- **Fix:** until `finalize` it does not leap, unless it is told to.
- **Cost:** Until then its tokens are as safe as those of 0.4.0, and no more.
- **Test:** `tests/faults/long/restore_before_finalize_expires_changes.py`, which needs 0.4.0.
