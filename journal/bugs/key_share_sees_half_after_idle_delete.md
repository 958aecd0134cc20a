# A key share saw half a transfer that had deleted nothing

- **Found by** a model that tested [the new key shares](../key-shares.md), which brought it in.
- **Showed:** one new balance and one old.
- **Cause:** a `DELETE` or `FOR UPDATE` by key kept key shares out of a row that its filter rejected, and a `MERGE` out of rows that it only updated. So their writes counted as made under that lock.
- **Fix:** such rows are leased only in exclusive mode. A lookup first looks which they are, and raises the lease of one that passes after all.
- **Cost:** a read before such a lookup, in a table that is referred to. The stronger lease is still taken for all at SERIALIZABLE, with `SKIP LOCKED`, a descending order or a volatile filter,
  and if the two kinds alternate over 16 times in a batch.
- **Test:** `tests/faults/fixed/key_share_sees_half_after_idle_delete.py`.
