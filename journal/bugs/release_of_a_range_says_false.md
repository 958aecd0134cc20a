# The release of a live range said false

- **Found by** a check of clients' records under load. The fix in [renewals_beside_large_batches](renewals_beside_large_batches.md) brought it in, and no release has it.
- **Showed:** `lease_release(table, key, token)` released a range that was not attached, and returned false.
- **Cause:** it asks first for the key and then for the whole range. Each request had its own identity, so the second found the lease gone.
- **Fix:** they share one, and the first tablet recalls its answer.
- **Test:** `tests/faults/fixed/release_of_a_range_says_false.py`.
