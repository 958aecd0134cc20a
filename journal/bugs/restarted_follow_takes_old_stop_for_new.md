# `follow` took an old stop for a new one

- **Found by** a model that tested the operator's tools.
- **Showed:** after a `stop`, one `follow` was killed before its first round. Every later one exited.
- **Cause:** it went on from the stopped chain, and then found that chain's stop file.
- **Fix:** a stopped chain is never continued.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restarted_follow_takes_old_stop_for_new.py`.
