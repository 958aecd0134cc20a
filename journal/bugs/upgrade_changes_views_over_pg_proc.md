# The upgrade from 0.5.0 changed views over `pg_proc`

- **Found by** a model that tested upgrades.
- **Showed:** one view lost its row, and others failed.
- **Cause:** `pg_proc` and `pg_trigger` gained columns, which captured names, and `proargtypes` became text. The catalog's format stayed the same.
- **Fix:** `finalize` and restores give such a view the columns that it knew: always if it is surely of 0.5.0 or earlier, and otherwise if it fails. One that answers differently, and has been through 0.6.0 or a portable backup, cannot be told from one that means the new column.
- **Cost:** none.
- **Test:** `tests/faults/long/upgrade_changes_views_over_pg_proc.py`.
