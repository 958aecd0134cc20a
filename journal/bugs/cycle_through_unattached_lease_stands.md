# A cycle through a lease that is not attached stood

- **Found by** a model that tested what [copier_stalls_behind_chain_through_explicit_lease](copier_stalls_behind_chain_through_explicit_lease.md) left.
- **Showed:** a migration waited for a lease with `attach => false`, the connection that acquired it for a copier's row, and the copier for the migration's lock.
  All three stood until the lease expired.
- **Cause:** the search for a cycle followed a lease only to a connection that had it attached.
- **Fix:** a connection remembers its last 64 such acquires. Once a write has waited 3 s for a lock on a table that its transaction has already read, its search
  follows those leases too, unless `lease_use` has given them another user. The search that fails advisory locks does not.
- **Cost:** this is a guess. In a pool, the acquirer's connection may be running another client's statement while the holder waits for nobody, and the cluster gets the same messages.
  The copier then comes before the migration, where PostgreSQL would put it after. It had read those old rows already, and could have saved them without a wait.
  A transaction that has not read the table never passes by a guess, so its cycle still lasts until the lease ends.
- **Rejected:** failing the copier with `40P01`. A wrong guess would then be an error with no deadlock.
- **Test:** `tests/faults/fixed/cycle_through_unattached_lease_stands.py`.
