# A table of an unfinished restore could be leased

- **Found by** a model that read the code and the manual.
- **Showed:** `lease_acquire` gave a token while `SELECT` failed with `55000`.
- **Cause:** lease calls use a catalog that spans all databases, as restores do, and so were exempt.
- **Fix:** they check for themselves.
- **Cost:** one comparison of a prefix for each call.
- **Test:** `tests/faults/fixed/backup_saves_unfinished_restore.py`.
