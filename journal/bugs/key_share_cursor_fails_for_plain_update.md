# A `FOR KEY SHARE` cursor failed for an update of other columns

- **Found by** a model that tested the fix in [key_share_sees_half_a_transaction](key_share_sees_half_a_transaction.md), which brought it in.
- **Showed:** `40001` in 10 of 20 cursors beside one writer.
- **Cause:** a changed row starts the statement again, which a cursor cannot do once it is open.
- **Fix:** such a cursor or portal takes all its key shares as it opens.
- **Rejected:** the latest row shows half a transaction. The snapshot's row misses what a holder of `FOR UPDATE` wrote, even if nobody waited for it. A grant does not tell which kind of writer it was.
- **Cost:** the cursor keeps its rows in memory, and holds up deletes and `FOR UPDATE` of rows that it has yet to give.
- **What is left:** a cursor that also takes a stronger lock, or makes a call with an effect, still goes row by row, and [gets `40001`](mixed_key_share_cursor_fails.md).
- **Test:** `tests/faults/fixed/key_share_cursor_fails_for_plain_update.py`, and `key_shares.story`.
- **Later** this fix gave way to [another design](../key-shares.md).
