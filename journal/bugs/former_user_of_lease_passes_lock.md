# A lease's former user passed a table lock

- **Found by** a model that read the code of [write_passes_lock_for_former_user_of_lease](write_passes_lock_for_former_user_of_lease.md).
- **Showed:** a write copied an old row past `LOCK TABLE`, whose holder waited for a lease that `lease_use` had taken from the writer's connection.
- **Cause:** the writer knew its own leases by their tokens alone.
- **Fix:** the user must match too.
- **Cost:** if the former user was to release that lease after its write, both wait until the lease expires.
- **Test:** `tests/faults/fixed/former_user_of_lease_passes_lock.py`.
