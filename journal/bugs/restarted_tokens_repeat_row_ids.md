# `--restart-tokens` repeated row ids

- **Found by** a model that tested the operator's tools.
- **Showed:** inserts into a restored table without a key failed with `23505`.
- **Cause:** an archive keeps row ids, and the clock stayed behind them.
- **Fix:** the clock passes the archive, unless that is near the end of time.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restarted_tokens_repeat_row_ids.py`.
