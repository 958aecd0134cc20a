# A locking subquery or cursor that found no row passed LOCK TABLE

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** it missed the holder's row if its statement wrote another table, aggregated, or was a cursor.
- **Cause:** the lock was met only by a statement that had ended and written nothing.
- **Fix:** each stage meets it before the next runs, and a cursor when it is opened.
- **Cost:** a lease round to open a locking cursor.
- **Test:** `tests/faults/fixed/locking_subquery_passes_lock_table.py`.
