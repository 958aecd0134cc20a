# A long name failed every backup

- **Found by** a model that tested backups and archives.
- **Showed:** "File name too long", for a table whose name was not in ASCII.
- **Cause:** a folder's name takes three characters for each such byte.
- **Fix:** a name of over 255 is cut, and ends with the table's place in the manifest. Restores take paths from there.
- **Cost:** none.
- **Test:** `tests/faults/fixed/long_name_fails_backup.py`.
