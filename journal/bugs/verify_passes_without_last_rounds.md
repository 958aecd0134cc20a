# `verify` passed without the last rounds

- **Found by** a model that tested archives.
- **Showed:** a restore of the latest moment then lacked archived rows.
- **Cause:** each round was checked against the one before it, and nothing against the last.
- **Fix:** at each chain's end, a fold that reaches further shows that rounds are missing. `verify` fails, `list` says so, and a restore asks for a moment.
- **Cost:** one listing of folds for each chain.
- **Test:** `tests/faults/fixed/verify_passes_without_last_rounds.py`.
