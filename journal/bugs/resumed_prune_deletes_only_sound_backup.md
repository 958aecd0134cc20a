# A resumed `prune` deleted the only sound backup

- **Found by** a model that tested archives.
- **Showed:** it passed over a file that `verify` had just found damaged.
- **Cause:** it trusted its note of what it had read up to a day before.
- **Fix:** `prune` keeps no note, and reads all that stays before it deletes. A check that finds a flaw voids the notes of every `verify`.
- **Cost:** an interrupted `prune` starts again.
- **Test:** `tests/faults/fixed/resumed_prune_deletes_only_sound_backup.py`.
