# A statement that had written failed for a changed row

- **Found by** a model that tested the fix in [key_share_sees_half_a_transaction](key_share_sees_half_a_transaction.md), which brought it in.
- **Showed:** `40001` in a READ COMMITTED block, for a write in `WITH` before `FOR KEY SHARE`, or before a lock that feeds a `LATERAL` item.
- **Cause:** a statement that had written could start again only with its transaction.
- **Fix:** a write in a block with such a lock makes a savepoint first, and returns to it. One whose transaction has loaded still fails.
- **Cost:** that transaction then keeps the old values of its writes.
- **Test:** `tests/faults/fixed/key_share_after_with_write_fails.py`, and `key_shares.story`.
