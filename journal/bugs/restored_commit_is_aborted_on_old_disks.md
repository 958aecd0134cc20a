# A restored commit was called aborted on old disks

- **Found by** a model that tested backups and archives.
- **Showed:** `pg_xact_status` said `aborted` of a transaction whose row the cluster's own archive had brought back. A portable backup did the same.
- **Cause:** the same cluster id was taken for the same history.
- **Fix:** an archive restore forgets aborts unless the cluster shows that it has passed all of the archive. A portable backup's `clock` is now the id
  of a transaction, whose fate the cluster must know. Always forgetting failed the test that a restore in place keeps fates.
- **Cost:** aborts from before the restore give NULL if the archive is not followed, or the backup is of an earlier release.
- **Test:** `restored_commit_is_aborted_on_old_disks.py` and `backed_up_commit_is_aborted_on_old_disks.py` in `tests/faults/fixed`.
