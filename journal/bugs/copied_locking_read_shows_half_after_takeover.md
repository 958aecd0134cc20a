# A copied locking read showed half of a transaction after a takeover

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Showed:** a block copied two accounts with `INSERT .. SELECT .. FOR SHARE`, and its copies added up to 100 of 200.
- **Cause:** an empty search confirmed the block's earlier leases only if its own statement returned rows.
- **Fix:** it also does so if the statement inserts, or writes from other tables.
- **What remains:** a plain read under a later `ALTER TABLE` or `lease_acquire`.
- **Cost:** a round trip for such a statement, unless it is its block's first.
- **Test:** `tests/faults/fixed/copied_locking_read_shows_half_after_takeover.py`.
