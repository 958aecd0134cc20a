# Another row's reinsertion failed a waiter

- **Found by** a model that tested the fix in [waiter_takes_reinserted_row.md](waiter_takes_reinserted_row.md).
- **Showed:** a locking cursor that waited for a plain update got `40001` if any other row of the tablet was deleted and inserted meanwhile.
- **Cause:** that fix counted a reinsertion as a change of key, which marks the whole tablet.
- **Fix:** a commit names those keys, and the owner remembers the last few thousand.
- **Cost:** that memory. A transaction that refills over 1,024 keys of a table still marks its tablets.
- **Test:** `tests/faults/fixed/other_rows_reinsert_fails_waiter.py`.
