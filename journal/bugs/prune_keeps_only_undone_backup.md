# `prune` kept only a backup that old disks had undone

- **Found by** a model that tested the operator's tools.
- **Showed:** no commit since could be restored.
- **Cause:** `prune` and `follow` counted an undone backup as a base for changes.
- **Fix:** `prune` keeps the last one that was not undone. `follow` takes a new one if the newest was, and looks every ten minutes; that part has no test.
- **Cost:** more backups may stay than `--keep` says.
- **Test:** `tests/faults/fixed/prune_keeps_only_undone_backup.py`.
