# `prune` failed on a full volume

- **Found by** a model that tested backups and archives.
- **Showed:** "No space left on device", and nothing was freed.
- **Cause:** it wrote its marks before it deleted anything.
- **Fix:** if the marks fail, it deletes first and writes them then.
- **Cost:** if it is killed between the two, old backups stay listed until it runs again. Restoring one fails.
- **Test:** `tests/faults/fixed/prune_fails_on_full_volume.py`.
