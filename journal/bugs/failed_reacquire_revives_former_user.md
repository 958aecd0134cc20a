# A failed acquire revived a lease's former user

- **Found by** a model that tested the fix in [failed_named_acquire_lifts_fence](failed_named_acquire_lifts_fence.md).
- **Showed:** after a takeover, the former user acquired by name or called `lease_use` in a statement that failed. Its stale write was then saved.
- **Cause:** the lease had been attached before, and so stayed attached, but now as its present user.
- **Fix:** a failed statement puts back the user that it replaced, and the deferred release that it cancelled.
- **Test:** `tests/faults/fixed/failed_reacquire_revives_former_user.py`.
