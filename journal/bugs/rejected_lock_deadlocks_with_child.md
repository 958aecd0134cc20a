# A lock that rejected its row deadlocked with a child's writer

- **Found by** a model that tested the fix in [key_share_sees_half_after_idle_delete](key_share_sees_half_after_idle_delete.md), which brought it in.
- **Showed:** `40P01` over one row.
- **Cause:** the rejected row was leased in exclusive mode, and a later lock waited for the sharer with that in hand.
- **Fix:** only rows that it holds already are spared. Giving the lease back was rejected, since the manual says that a statement leases the keys that it names.
- **Cost:** part of that earlier bug is open again.
- **Test:** `tests/faults/fixed/rejected_lock_deadlocks_with_child.py`.
