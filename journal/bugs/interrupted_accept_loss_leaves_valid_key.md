# An interrupted `accept-loss` left a foreign key valid over orphans

- **Found by** a model that tested the known bugs.
- **Showed:** the second run said that nothing was lost, and the key stayed valid.
- **Cause:** keys were checked after the tables were back in use, and nothing remembered that this was due.
- **Fix:** the `REINDEX` that reopens a table makes its keys `NOT VALID` in the same commit. The command then validates those without orphans.
- **Considered:** counting the orphans inside that transaction. Its tablets rightly refuse reads until it commits.
- **Cost:** after an interruption, keys without orphans stay `NOT VALID` until someone validates them. `REINDEX` asks each tablet once more.
- **Test:** `tests/faults/fixed/interrupted_accept_loss_leaves_valid_key.py`.
