# A write with a lease call failed after a takeover

- **Found by** a model that tested the fix in [acquiring_write_passes_lock_table](acquiring_write_passes_lock_table.md), which brought it in.
- **Showed:** `40001` for a `LOCK TABLE` that never was.
- **Cause:** a new owner assumes that one has just ended, and these statements cannot start again.
- **Fix:** they heed only a lock that an owner has seen.
- **Cost:** as in 0.4.0, they miss a lock if its owner dies between that lock's end and their grant.
- **Test:** `tests/faults/fixed/acquiring_write_fails_after_takeover.py`.
