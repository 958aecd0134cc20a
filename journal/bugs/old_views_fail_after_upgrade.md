# Some views of 0.1.0 failed after the upgrade

- **Found by** a model that tested upgrades and backups.
- **Showed:** `42P17` for a view with `'1 day 1 day'`, or with an aggregate of an outer query's columns.
- **Cause:** both are refused since.
- **Fix:** under the older rules the units add up, and the aggregate belongs to its own subquery, as in 0.1.0.
- **Cost:** such a view is wrapped. One that 0.2.0 has already saved as unusable stays so.
- **Test:** `only_what_would_change_is_wrapped`, `older_rules.slt` and `tests/faults/long/old_views_fail_after_upgrade.py`.
