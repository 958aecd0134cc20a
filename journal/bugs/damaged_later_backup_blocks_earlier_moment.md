# A damaged manifest kept earlier moments from being restored

- **Found by** a model that tested the operator's tools.
- **Showed:** `--to-clock` failed on a backup that it did not need.
- **Cause:** the search for a base stopped at the first that it could not read.
- **Fix:** it passes over those, and says so. The changes since an earlier one must then reach the moment.
- **Considered:** doing the same for the latest moment. Nothing shows how far past the changes a damaged newest backup was, so that still refuses, and says to choose a moment.
- **Cost:** none.
- **Test:** `tests/faults/fixed/damaged_later_backup_blocks_earlier_moment.py`.
