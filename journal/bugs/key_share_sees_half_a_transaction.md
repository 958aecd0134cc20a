# `FOR KEY SHARE` saw half a transaction

- **Found by** a model that tested locking reads.
- **Showed:** a wrong sum of balances in 119 of 120 queries beside transfers.
- **Cause:** each row was replaced by the latest, which its grant brought. A key share does not keep that row, so later batches showed later writes.
- **Fix:** it shows the rows of its snapshot. If a grant brings other values, the statement may have waited for their writer. It then starts again, and keeps its leases.
  A key that it has held since before its snapshot never causes that.
- **Rejected:** the snapshot's row alone. A waiter behind `FOR UPDATE` would miss what that holder wrote.
- **Cost:** a snapshot for several keys, and a second run beside writers. Cursors needed [a further fix](key_share_cursor_fails_for_plain_update.md).
- **No bug:** `FOR KEY SHARE OF a FOR NO KEY UPDATE OF b` can show an old `a` with a new `b`. So did PostgreSQL 18, behind a writer of both.
- **Test:** `tests/faults/fixed/key_share_sees_half_a_transaction.py`, and `key_shares.story`.
- **Later** this fix gave way to [another design](../key-shares.md).
