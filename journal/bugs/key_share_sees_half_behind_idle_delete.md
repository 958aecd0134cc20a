# A key share saw half a transfer behind a lock that had rejected its row

- **Found by** a model that tested the fix in [key_share_sees_half_after_idle_delete](key_share_sees_half_after_idle_delete.md), which left it.
- **Showed:** one new balance and one old. So did a `FOR UPDATE` after the write.
- **Cause:** owners judge a write by its lease, which is chosen before the row is known, and can be raised later.
- **Fix:** the gateway notes which writes freed a key or followed a `FOR UPDATE` that accepted their row. Just before the commit it weakens the leases of the others (`AdmitSharers`).
  So the choice of a lease now decides only who waits.
- **Rejected:** weakening it at the rejection [deadlocks](rejected_lock_deadlocks_with_child.md).
- **Cost:** a round before the commit of such a transaction.
- **Test:** `tests/faults/fixed/key_share_sees_half_behind_idle_delete.py`, `key_shares.story`, and the generated rivals.
