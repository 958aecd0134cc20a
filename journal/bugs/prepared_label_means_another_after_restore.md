# A prepared statement's label came to mean another

- **Found by** a model that tested the operator's tools.
- **Showed:** `DELETE .. WHERE state = 'cancelled'` deleted the paid orders.
- **Cause:** a value with a new name was taken for a renamed label. But after a rollback or a restore, `ADD VALUE` gives the same value out again.
- **Fix:** an enum records its renames, from version 7 on, and a statement follows only those.
- **Cost:** a pair of names in the catalog for each rename.
- **Test:** `tests/faults/fixed/prepared_label_means_another_after_restore.py`.
