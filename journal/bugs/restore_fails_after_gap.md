# The latest moment could not be restored after a gap

- **Found by** a model that tested backups and archives.
- **Showed:** a new chain had no backup yet. `restore` failed with `72000`, and `list` hid the earlier chain.
- **Cause:** both looked only at the last round.
- **Fix:** `restore` takes the end of the newest backup's chain, and says what it leaves out. `list` shows every span. A missing round within a chain
  is damage, and is still refused.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_fails_after_gap.py`.
