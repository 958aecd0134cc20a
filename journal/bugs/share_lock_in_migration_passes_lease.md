# After `ALTER TABLE`, a `SHARE` lock passed an exclusive lease

- **Found by** a model that tested migrations beside leases.
- **Showed:** the block read a row whose holder was halfway through changing it.
- **Cause:** `Mode::covers` had a change of definition stand for a shared lease, though it ignores explicit leases.
- **Fix:** it no longer does, so the owner is asked.
- **Cost:** one request for each shared lease that follows such a change.
- **Test:** `tests/faults/fixed/share_lock_in_migration_passes_lease.py`.
