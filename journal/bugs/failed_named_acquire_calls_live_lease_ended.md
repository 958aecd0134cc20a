# A live lease was said to have ended

- **Found by** a model that tested the fix in [failed_named_acquire_lifts_fence](failed_named_acquire_lifts_fence.md), which brought it in.
- **Showed:** after a failed named acquire, renewing that lease gave `55L01`, and its release did nothing.
- **Cause:** the fence was put back under the new token, which for a named lease stays live.
- **Fix:** it is put back under the token that it had.
- **Test:** `tests/faults/fixed/failed_named_acquire_calls_live_lease_ended.py`.
