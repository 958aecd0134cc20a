# A restore changed a live database's settings

- **Found by** a model that tested the operator's tools.
- **Showed:** other tables gave dates in another time zone.
- **Cause:** an unaltered first database was taken for that of a new cluster.
- **Fix:** both kinds of restore leave it alone if the cluster has tables.
- **Cost:** none.
- **Test:** `tests/faults/fixed/archive_restore_changes_live_database.py`.
