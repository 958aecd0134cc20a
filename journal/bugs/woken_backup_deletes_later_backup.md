# A woken backup deleted a later one

- **Found by** a model that read the fix to a woken restore.
- **Showed:** a `backup` was paused, its directory was deleted, and another was saved there. The first woke, started again, and deleted that one's tables.
- **Cause:** it took all that lay at its path for its own, as the directory had once been empty. Two commands that began together could do the same.
- **Fix:** it makes a folder with a random name, which keeps other backups out, and reaches every file through that folder and `..`. So no step works once the folder is gone. A check before each step would have left a gap for the pause.
- **Cost:** a killed backup leaves its directory not empty, even before its first table. `archive backup` deletes nothing, and `prune` only what precedes the newest backup that it saw, so they are unchanged.
- **Test:** `tests/faults/fixed/woken_backup_deletes_later_backup.py`.
