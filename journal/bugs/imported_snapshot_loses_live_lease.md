# An imported snapshot lost a live lease

- **Found by** a model that tested explicit leases.
- **Showed:** the lease could be neither renewed nor released, and kept others out.
- **Cause:** the snapshot's catalog had the table's earlier storage, which was taken for a later one.
- **Fix:** in a transaction with one snapshot, leases follow the node's catalog.
- **Cost:** none.
- **Test:** `tests/faults/fixed/imported_snapshot_loses_live_lease.py`.
