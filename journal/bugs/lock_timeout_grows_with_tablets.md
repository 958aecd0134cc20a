# LOCK TABLE outwaited `lock_timeout`

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** with a limit of 8 s, it waited 7 s at one tablet and 7 s at another, and succeeded.
- **Cause:** the limit began anew at each tablet.
- **Fix:** one deadline covers them all. Once it has passed, the lock still gets tablets that are free.
- **Test:** `tests/faults/long/lock_timeout_grows_with_tablets.py`.
