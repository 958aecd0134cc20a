# A view of 0.1.0 failed if a table had a later query's name

- **Found by** a model that tested the fix in [old_views_fail_after_upgrade](old_views_fail_after_upgrade.md).
- **Showed:** `42P17` after the upgrade.
- **Cause:** that name is now refused under `WITH RECURSIVE`.
- **Fix:** the older rules take it for the table's, as 0.1.0 did.
- **Cost:** none.
- **Test:** `tests/faults/long/old_view_that_names_later_query_fails.py` and `older_rules.slt`.
