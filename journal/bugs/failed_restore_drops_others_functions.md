# A failed restore dropped others' functions and triggers

- **Found by** a model that tested backups.
- **Showed:** a function, procedure or trigger that was made during the restore went with its `DROP .. CASCADE`.
- **Cause:** the list of what such a drop can take was written before routines, triggers and publications.
- **Fix:** the catalog's own script, which has every kind of object, is part of that list.
- **Cost:** a restore asks for the script up to four more times.
- **Test:** `tests/faults/fixed/failed_restore_drops_others_functions.py`.
