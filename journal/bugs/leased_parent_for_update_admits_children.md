# `FOR UPDATE` under an explicit lease admitted children

- **Found by** a model that tested foreign keys.
- **Showed:** an order was confirmed while its customer was locked, and the cascade deleted it unseen.
- **Cause:** leased keys were used under their lease alone, which does not conflict with a key share. So were those of `LOCK TABLE`.
- **Fix:** the transaction also leases them in the mode `key change`. It gives that up if the explicit lease is lost.
- **Cost:** two more rounds for such a lock, in a table that a foreign key refers to.
- **Test:** `tests/faults/fixed/leased_parent_for_update_admits_children.py`, and `key_shares.story`.
