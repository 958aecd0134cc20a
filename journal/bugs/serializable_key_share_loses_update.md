# A SERIALIZABLE `FOR KEY SHARE` lost an update

- **Found by** a model that tested locking reads.
- **Showed:** two transactions each added 10 to a balance, both committed, and it rose by 10.
- **Cause:** the clause's lease stood for the read's, but a key share lets updates and inserts pass.
- **Fix:** at that level the clause takes a shared lease.
- **Cost:** writers wait for it, as for a plain read.
- **Test:** `tests/faults/fixed/serializable_key_share_loses_update.py`, and `key_shares.story`.
