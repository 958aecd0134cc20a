# An old view that now acts failed a whole restore

- **Found by** a model that tested upgrades.
- **Showed:** `0A000`, for a view of 0.3.0 that calls `pg_advisory_unlock_all()`.
- **Cause:** that refusal came after the fallback for stored definitions.
- **Fix:** in a restore, any refusal of the bound query makes the view one that fails when it is read, and it is printed.
- **Cost:** none.
- **Test:** `tests/faults/long/old_view_that_now_acts_fails_whole_restore.py`, and `test_definitions_that_only_earlier_releases..` in
  `tests/clients/test_restore.py`.
