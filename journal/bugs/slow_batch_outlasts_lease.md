# A slow batch outlasted its lease

- **Found by** a model that tested the fix that was tried for [batch_of_inserts_reorders_locks](batch_of_inserts_reorders_locks.md), which brought it in.
- **Showed:** 10,000 inserts took 10 to 16 s in place of 0.3 s, and their worker got `55L01`.
- **Cause:** each row took two lease rounds of its own.
- **Fix:** that change was undone.
- **Test:** `tests/faults/long/slow_batch_outlasts_lease.py`.
