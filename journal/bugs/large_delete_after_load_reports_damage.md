# A large `DELETE` after a load reported a damaged row

- **Found by** a model that tested the core.
- **Showed:** `XX001`, once another client had inserted one of the unique values that the transaction had loaded. Nothing was damaged.
- **Cause:** both rows freed the same index entry, so the load of deletions had that key twice, and the error for a duplicate tried to decode a deletion.
- **Fix:** that gives `40001`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/large_delete_after_load_reports_damage.py`.
