# A write behind a try that gave NULL passed once the table was copied

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** the write waited for a copy of its table, was planned again, and was saved with no lease.
- **Cause:** the try's keys were kept by the table's old storage.
- **Fix:** they pass to the new storage, as lost keys do.
- **Cost:** none.
- **Test:** `tests/faults/fixed/declined_try_behind_table_copy.py`.
