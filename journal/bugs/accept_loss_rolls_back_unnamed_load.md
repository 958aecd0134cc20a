# accept-loss rolled a load back without naming it

- **Found by** a model that tested the core under faults.
- **Showed:** a prepared load was rolled back, and its table was neither listed nor reindexed.
- **Cause:** a prepare's keys were taken only from its rows.
- **Fix:** its loads count too.
- **Cost:** none.
- **Test:** `tests/faults/fixed/accept_loss_rolls_back_unnamed_load.py`.
