# A migration dropped a sequence that another had kept

- **Found by** a model that tested the fix in [view_change_waits_with_catalog_in_hand](view_change_waits_with_catalog_in_hand.md), which brought it in.
- **Showed:** `DROP TABLE` and `ALTER SEQUENCE .. OWNED BY NONE` both committed, and the sequence was gone.
- **Cause:** when a migration that had stepped aside was carried over, its drop won over any change to that entry.
- **Fix:** it wins only over a change of rights, or if the entry is temporary.
- **Cost:** none.
- **Test:** `tests/faults/fixed/migration_drops_sequence_that_another_kept.py`.
