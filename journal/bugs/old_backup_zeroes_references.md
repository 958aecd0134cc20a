# Arrays of `regtype` and `regrole` from an older backup equalled nothing

- **Found by** a model that tested upgrades and backups.
- **Showed:** they printed as before, but had the number 0.
- **Cause:** those backups have only names, which were looked up only as relations.
- **Fix:** an array is taken for the kind that has the most of its names. If two kinds have all of them, the backup does not say which was meant, and a relation comes first.
- **Cost:** none.
- **Test:** `bare_names_of_every_kind_get_their_numbers` in `crates/backup/src/references.rs`, and `tests/faults/long/old_backup_zeroes_references.py`.
