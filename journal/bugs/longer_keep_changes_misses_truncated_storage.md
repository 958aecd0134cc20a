# A longer `keep_changes` missed truncated storage

- **Found by** a model that tested change feeds.
- **Showed:** a reader within the limit failed with `72000`.
- **Cause:** tablets were told before the table's past shapes had been filled in.
- **Fix:** they are told afterwards.
- **Cost:** none.
- **Test:** `tests/faults/fixed/longer_keep_changes_misses_truncated_storage.py`.
