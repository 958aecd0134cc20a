# `accept-loss` undid changes to intact definitions

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** Only a tablet of transaction ids was lost. Tables that were made while `accept-loss` ran were gone afterwards, unnamed.
- **Cause.** It fetched the spare copy when it began, and later wrote that over whatever was left.
- **Fix.** It fetches the copy under its lock on the catalog. If what is left has a higher version, those rows stand, and the copy only fills
  gaps in tablets that gave up rows. A counter counts as lost only in such a tablet too.
- **Test.** `tests/faults/fixed/accept_loss_undoes_new_tables.py`.
