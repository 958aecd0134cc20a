# No backup with a publication restored

- **Found by** a model that tested backups.
- **Showed:** `ALTER PUBLICATION .. OWNER` failed, after all rows were loaded.
- **Cause:** every statement that began with `ALTER` ran first.
- **Fix:** statements are ordered by their parsed kind, and only those of relations move. A publication that the cluster has already is refused before any row.
- **Cost:** none.
- **Test:** `tests/faults/fixed/backup_with_publication_does_not_restore.py`, and the backup of version 6 in `crates/leasegrid/tests/cluster/formats.rs`.
