# `list` overlooked a missing round

- **Found by** a model that tested archives.
- **Showed:** it promised any moment, and the restore failed.
- **Cause:** it read rounds only where their names were more than a period apart, and short rounds hid the gap.
- **Fix:** it follows every round's link.
- **Cost:** one request for each round, 32 at a time.
- **Test:** `tests/faults/fixed/list_overlooks_missing_round.py`.
