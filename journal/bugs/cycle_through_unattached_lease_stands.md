# A cycle through a lease that is not attached stands (open)

- **Found by** a model that tested what [copier_stalls_behind_chain_through_explicit_lease](copier_stalls_behind_chain_through_explicit_lease.md) left.
- **Shows:** a migration waits for a lease with `attach => false`, the connection that acquired it for a copier's row, and the copier for the migration's lock.
  All three stand until the lease expires.
- **Cause:** the search for a cycle follows a lease only to a connection that has it attached as its present user.
- **Tried and undone** (`6451cb9f`): a connection remembered its last 64 such acquires, and after 3 s the search followed those too, for a transaction that had read the table.
  The script passed. But any connection may release such a lease, so taking its acquirer for its holder could let a write [pass a lock wrongly](write_passes_lock_for_former_user_of_lease.md).
- **No safe fix is known.** In a pool, the acquirer's connection may be running another client's statement while the holder waits for nobody. The cluster gets the same messages in both cases,
  and in one the copier must wait. A wrong guess saves an old row, whereas the cycle ends with the lease's term.
- **Test:** `tests/faults/open/cycle_through_unattached_lease_stands.py`.
