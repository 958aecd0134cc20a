# A renewed first snapshot differed from its export

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Showed:** a block and the importer of its snapshot saw different rows.
- **Cause:** the snapshot was renewed after it had been exported.
- **Fix:** that part of bc6d96fa is undone.
- **Cost:** a needless `40001` is open again.
- **Test:** `tests/faults/fixed/renewed_first_snapshot_differs_from_its_export.py`.
