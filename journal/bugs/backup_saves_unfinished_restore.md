# Backups saved the tables of an unfinished restore

- **Found by** a model that tested the fixes to backups, archives and imports.
- **Showed:** they came back as whole, with rows missing.
- **Cause:** backups ignored the mark, and `--table` replaced it.
- **Fix:** `backup` and `archive restore --table` refuse. Archiving goes on, and a whole restore keeps the mark.
- **Cost:** no portable backup can be taken during a restore.
- **Test:** `tests/faults/fixed/backup_saves_unfinished_restore.py`.
