# `accept-loss` saved deletions by keys that SQL does not take

- **Found by** a model that tested the operator's tools.
- **Showed:** an enum or an `inet` came as its stored bytes, and a key of several texts was ambiguous.
- **Cause:** keys were printed without their columns' types.
- **Fix:** they have them, and each line lists `key_columns` by name. Dropped columns are left out.
- **Cost:** none.
- **Test:** `tests/faults/fixed/accept_loss_saves_deletions_without_usable_keys.py`.
