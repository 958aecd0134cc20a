# A restore failed after another node died

- **Found by** a model that tested the operator's tools.
- **Showed:** `58000` after two minutes.
- **Cause:** its storage was swept up, and it went on copying into that.
- **Fix:** it starts again.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_fails_after_other_node_dies.py`.
