# A key share saw half a transfer that had deleted nothing

- **Found by** a model that tested [the new key shares](../key-shares.md), which brought it in.
- **Showed:** one new balance and one old.
- **Cause:** a `DELETE` or `FOR UPDATE` by key kept key shares out of a row that its filter rejected, and a `MERGE` out of rows that it only updated. So their writes counted as made under that lock.
- **Fix:** a `MERGE` leases the rows that it updates in exclusive mode, and a lookup does not raise the lease of a rejected row that it holds already.
- **What is left:** a rejected row that it did not hold yet, since [sparing that deadlocked](rejected_lock_deadlocks_with_child.md): `tests/faults/open/key_share_sees_half_behind_idle_delete.py`.
  So it is with `SKIP LOCKED`, a descending order or a volatile filter, and if the two kinds alternate over 16 times in a batch. A fix could lower the lease at the later write.
- **Test:** `tests/faults/fixed/key_share_sees_half_after_idle_delete.py`.
