# A renewed first snapshot lacked a skipped row

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Showed:** a block did not see the row that its `DO NOTHING` had skipped.
- **Cause:** its snapshot was renewed after its foreign keys' checks, though skipped rows keep no lease.
- **Fix:** that part of bc6d96fa is undone.
- **Cost:** a needless `40001` is open again.
- **Test:** `tests/faults/fixed/renewed_first_snapshot_lacks_skipped_row.py`.
