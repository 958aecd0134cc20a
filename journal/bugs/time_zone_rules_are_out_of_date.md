# Vancouver, Edmonton and Casablanca were an hour off

- **Found by** comparing every zone with PostgreSQL's.
- **Cause:** the library of zones had stopped at release 2025b.
- **Fix:** version 6 has release 2026f. See [time-zones](../time-zones.md).
- **Test:** `time_zone_rules_are_out_of_date.py`, `skipped_release_changes_nothing_before_finalize.py` and `test_time_zones.py`.
