# Any death sent a backup back to its beginning

- **Found by** a model that reviewed the known limits.
- **Showed:** a node died while the second table was read, and the first was read again too. An overloaded node (`53000`) ended the backup.
- **Cause:** a failed scan was taken for a lost snapshot. Nearly every node works on a scan, but the snapshot is lost only with its own
  node, or with the owner of a tablet that was written since.
- **Fix:** the backup goes back to a savepoint, and reads only that table again.
- **Cost:** none.
- **Test:** `tests/faults/fixed/backup_restarts_for_any_death.py`. A snapshot that was really lost is [another bug](backup_loses_its_snapshot.md).
