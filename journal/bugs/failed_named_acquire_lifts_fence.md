# A named acquire that failed lifted the fence of a lost lease

- **Found by** a model that tested clients and drivers.
- **Showed:** a holder lost its lease, and acquired again with a `request_id` in a statement that failed. Its stale write was then saved over its successor's.
- **Cause:** a failed statement passed over its named leases, since they are not released. So they also stayed attached, and the lost keys counted as regained.
- **Fix:** it detaches them and puts the fence back. One that was attached before stays so.
- **Test:** `tests/faults/fixed/failed_named_acquire_lifts_fence.py`, and `cursors_and_leases.story`.
