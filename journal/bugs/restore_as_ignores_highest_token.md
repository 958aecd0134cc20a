# `--as` ignored `--highest-token`

- **Found by** a model that tested the operator's tools.
- **Showed:** a copy that was renamed into its table's place issued tokens below the one given.
- **Cause:** that branch raised the clock only to the restored moment.
- **Fix:** it also passes the given token.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_as_ignores_highest_token.py`.
