# A write waited for a table lock whose holder waited for it through another's explicit lease

- **Found by** a model that tested the fix in [busy_migration_lets_write_pass_its_lock](busy_migration_lets_write_pass_its_lock.md), which caused it.
- **Showed:** a migration waited for an explicit lease, that lease's connection for a copier's row, and the copier for the migration's lock.
  All three stood until the lease expired.
- **Cause:** nothing followed an explicit lease to the connection that has it, unless that was the writer's own.
- **Fix:** the owner names the lease's present user, whose gateway says whether the connection with that token and that user is waiting. A first fix matched
  the token alone, and gave a [wrong answer](write_passes_lock_for_former_user_of_lease.md). A chain that ends at the writer is asked for again from its
  far end. A wait for something that is stuck lasts, unless it times out or is cancelled, so waits that never held together do not count.
- **Cost:** a write that holds leases and has read the locked table looks twice a second while it waits. A lease that is attached to no connection
  as its present user is not followed, so a cycle through one still stands until it ends.
- **Tests:** `tests/faults/fixed/copier_stalls_behind_chain_through_explicit_lease.py` and `write_follows_explicit_lease_to_its_waits.py`.
