# A restore added default privileges

- **Found by** a model that tested backups and archives.
- **Showed:** a restored table could be read by a role whose right had been revoked before the backup.
- **Cause:** the script assumes that a new object has no grants, but the cluster's default privileges applied.
- **Fix:** a session that spans all databases, as only those of backups and restores do, gets no default privileges on tables, views, sequences or
  schemas.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_grants_what_was_revoked.py`, and `test_a_restore_gives_back_no_right..` in `tests/clients/test_restore.py`.
