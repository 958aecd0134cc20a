# Older views that used `pg_typeof` as text failed

- **Found by** a model that tested upgrades and backups.
- **Showed:** `42704` where it met a quoted word, and another order where it was sorted.
- **Cause:** it had become a `regtype` in old definitions too.
- **Fix:** as for [merged chars](upgrade_pads_stored_checks.md).
- **Cost:** the same.
- **Test:** the same, and `tests/faults/long/upgrade_breaks_typeof_views.py`.
