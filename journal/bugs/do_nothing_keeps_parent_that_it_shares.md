# `DO NOTHING` kept a row that its transaction had shared

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** `SKIP LOCKED` passed over a parent on which another transaction should have had only a key share.
- **Cause:** only a key's first grant could be given up, and never an upgrade.
- **Fix:** each key remembers its upgrades, and goes back to the mode from before the statement.
- **Cost:** 24 bytes for each key that a transaction holds.
- **Test:** `tests/faults/fixed/do_nothing_keeps_parent_that_it_shares.py`, and `exact_locks.story`.
