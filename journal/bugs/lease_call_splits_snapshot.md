# A lease call split a query between two snapshots

- **Found by** a model that tested leases and isolation.
- **Showed:** a query with a lease call in a subquery showed one account before a transfer, and the other after it.
- **Cause:** after any lease call the statement took a new snapshot, so as to show all that was saved before the grant.
- **Fix:** it does so only if it has read no rows yet. Otherwise it keeps its snapshot, and fails with `40001` if that hides a write to a
  leased key that it may still read.
- **Cost:** a statement that reads, waits for a lease, and then reads the leased row fails if the last holder wrote it. No answer could keep both promises.
- **Test:** `calls.story`, and `lease_call_splits_snapshot.py`.
