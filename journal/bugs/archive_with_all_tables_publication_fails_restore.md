# A publication of all tables failed a restore beside other tables

- **Found by** a model that tested archives.
- **Showed:** `40001` at the commit, five times over.
- **Cause:** the cluster's own tables did not join the restored publication, which the commit took for a race.
- **Fix:** they join it, as for `CREATE PUBLICATION`.
- **Cost:** the restore waits for those tables' open transactions.
- **Test:** `tests/faults/fixed/archive_with_all_tables_publication_fails_restore.py`.
