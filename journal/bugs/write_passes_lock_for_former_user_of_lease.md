# A write passed a table lock for a lease's former user

- **Found by** a model that tested the fix in [copier_stalls_behind_chain_through_explicit_lease](copier_stalls_behind_chain_through_explicit_lease.md), which brought it in.
- **Showed:** a write copied an old row past `LOCK TABLE`, though the lock's holder did not wait for it.
- **Cause:** the search for a cycle took any connection with a lease's token for its user, also one from which `lease_use` had taken it.
- **Fix:** the lease's user must match as well as its token.
- **Test:** `tests/faults/fixed/write_passes_lock_for_former_user_of_lease.py`.
