# `finalize` left indexes under the old time zones

- **Found by** a model that tested upgrades.
- **Showed:** an index on `AT TIME ZONE` missed rows and admitted duplicates.
- **Cause:** the rules changed with the version, and nothing looked at indexes.
- **Fix:** before the rules change, `finalize` refuses and names such indexes. If they have changed already, it rebuilds them, and so does an archive's restore.
- **Cost:** those rebuilds, also for a zone whose rules are the same.
- **Test:** `tests/faults/long/finalize_leaves_zone_index_stale.py` and `tests/faults/fixed/skipped_release_changes_nothing_before_finalize.py`.
