# A write waited for a table lock whose holder waited for it through another's explicit lease (open)

- **Found by** a model that tested the fix in [busy_migration_lets_write_pass_its_lock](busy_migration_lets_write_pass_its_lock.md), which caused it.
- **Showed:** a migration waited for an explicit lease, that lease's connection for a copier's row, and the copier for the migration's lock.
  All three stood until the lease expired.
- **Cause:** nothing followed an explicit lease to the connection that has it, unless that was the writer's own.
- **A fix was undone.** The owner named the lease's gateway, which said whether a connection with that token was waiting. That gave a
  [wrong answer](write_passes_lock_for_former_user_of_lease.md), which is worse. Matching the lease's user as well as its token should do.
- **Tests:** `tests/faults/open/copier_stalls_behind_chain_through_explicit_lease.py`, and `cycle_through_waiting_acquire_stands.py` for a chain through a waiting `lease_acquire`.
