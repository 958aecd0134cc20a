# Some views of 0.1.0 failed after the upgrade

- **Found by** a model that tested upgrades and backups.
- **Showed:** `42P17` for a view with `'1 day 1 day'`, or with an aggregate of an outer query's columns.
- **Cause:** both are refused since.
- **Fix:** under the older rules the units add up, and the aggregate belongs to its own subquery, as in 0.1.0.
- **Later** we had 0.1.0 answer 2,713 queries of PostgreSQL's tests, and 46 of them failed as upgraded views. The older rules now also allow a recursive query to name itself
  anywhere, a `DISTINCT` aggregate to sort by anything, and a fraction as a `jsonb` subscript or a float as a `RANGE` offset. The rest are mostly values that are now rejected, such as
  overflowing intervals, misspelt dates and arrays as JSON keys. Those would need 0.1.0's readers back, and stay `tests/faults/open/old_views_of_rejected_values_fail.py`.
- **Cost:** such a view is wrapped. One that 0.2.0 has already saved as unusable stays so.
- **Test:** `only_what_would_change_is_wrapped`, `older_rules.slt` and `tests/faults/long/old_views_fail_after_upgrade.py`.
