# A cycle through a waiting acquire stands (open)

- **Found by** a model that tested table locks beside explicit leases.
- **Shows:** a migration waited for a transaction whose connection waited in `lease_acquire` for a copier, which waited for the migration. All stood until the acquire's `wait` ended.
- **Cause:** the search for a cycle follows no explicit lease but the writer's own, as in [copier_stalls_behind_chain_through_explicit_lease](copier_stalls_behind_chain_through_explicit_lease.md).
- **No fix was tried.**
- **Test:** `tests/faults/open/cycle_through_waiting_acquire_stands.py`.
