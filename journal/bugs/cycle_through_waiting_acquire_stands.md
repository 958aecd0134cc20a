# A cycle through a waiting acquire stood

- **Found by** a model that tested table locks beside explicit leases.
- **Showed:** a migration waited for a transaction whose connection waited in `lease_acquire` for a copier, which waited for the migration. All stood until the acquire's `wait` ended.
- **Cause:** an acquire waits under a name of its own, which nothing tied to its connection's transaction.
- **Fix:** its wait names that transaction, and the search of [copier_stalls_behind_chain_through_explicit_lease](copier_stalls_behind_chain_through_explicit_lease.md) follows it.
- **Test:** `tests/faults/fixed/cycle_through_waiting_acquire_stands.py`.
