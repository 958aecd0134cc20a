# Old snapshots multiplied each flush

- **Found by** a model that tried the counts of 40 TB with tiny segments.
- **Showed:** beside 32 old snapshots, one write and its flush sent 4.4 MB, against 246 kB.
- **Cause:** each checkpoint repeated a whole manifest for each frozen snapshot.
- **Fix:** [manifests are logged as edits](../cold-tablets.md).
- **Test:** `tests/faults/fixed/old_snapshots_multiply_each_flush.py`.
