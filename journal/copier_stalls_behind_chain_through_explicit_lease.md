# A write waited for a table lock whose holder waited for it through another's explicit lease

- **Found by** a model that tested the fix in [busy_migration_lets_write_pass_its_lock](busy_migration_lets_write_pass_its_lock.md), which caused it.
- **Showed:** a migration waited for an explicit lease, that lease's connection for a copier's row, and the copier for the migration's lock.
  All three stood until the lease expired.
- **Cause:** nothing followed an explicit lease to the connection that has it, unless that was the writer's own.
- **Fix:** the owner names the lease's gateway, which says whether the connection is asking for a lease, and the write follows the chain from there.
  It still passes only if owners confirm each wait, and the chain ends at itself.
- **Cost:** a write that holds leases and has read the locked table looks twice a second while it waits. A connection's tokens are behind an uncontended mutex.
- **Tests:** `tests/faults/fixed/copier_stalls_behind_chain_through_explicit_lease.py` and `write_follows_explicit_lease_to_its_waits.py`.
