# `accept-loss` undid half of a waiting change

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed:** a rename that waited for a lost tablet of the catalog was acknowledged, and afterwards the table had both names.
- **Cause:** it committed in the forfeited tablet before the catalog was restored, which took its deleted keys for gaps.
- **Fix:** a change to the catalog fails in a forfeited tablet.
- **Test:** `tests/faults/fixed/accept_loss_half_undoes_a_waiting_change.py`.
