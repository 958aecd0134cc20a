# An archive restore left a `public` that had been renamed

- **Found by** a model that tested backups and archives.
- **Showed:** the new cluster had both schemas.
- **Cause:** only a namesake could replace the first schema.
- **Fix:** it is dropped if it is empty and unchanged, and the backup has none.
- **Cost:** none.
- **Test:** `tests/faults/fixed/archive_restore_revives_public.py`.
