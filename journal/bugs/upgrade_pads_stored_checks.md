# Older checks and views saw the spaces of merged `char(n)` values

- **Found by** a model that tested upgrades and backups.
- **Showed:** after an upgrade or a restore, a check refused rows that it had taken, and a view lost rows. A stored `AT TIME ZONE 'CST'` began to follow the session.
- **Cause:** definitions are text, and were bound by rules that had changed since 0.2.0.
- **Fix:** such a definition is wrapped in `leasegrid_as_before`, under which the binder keeps the older rules (docs/formats/catalog.md).
- **Cost:** the wrapping shows in the definition's text. A catalog of format 2 is bound at each reading, until its next change.
- **Test:** `test_definitions_of_an_older_backup_keep_their_meaning` in `tests/clients/test_restore.py`, `only_a_view_of_format_2_keeps_the_older_rules` in `crates/sql/src/store.rs`, and `upgrade_pads_stored_checks.py` and `older_rules_in_every_place.py` in `tests/faults/long`.
