# A write passed the lock of a busy migration

- **Found by** a model that tested the fix in [copier_deadlocks_with_migration](copier_deadlocks_with_migration.md).
- **Showed:** a copy saved the old row while the holder of its source's lock ran small, uncontended writes, or waited for a stranger.
- **Cause:** the write passed once the holder had had some lease request in flight at four looks in a row.
- **Fix:** the write waits in line like any other, and says that it can do without. The search for deadlocks breaks a cycle at such
  a wait first, and the write then goes on. No search follows explicit leases, so a connection that has one asks the owners whom the holder
  waits for, and passes only if that chain ends at one of its own.
- **Cost:** it missed [chains through other connections](copier_stalls_behind_chain_through_explicit_lease.md).
- **Tests:** `tests/faults/fixed/busy_migration_lets_write_pass_its_lock.py` and `write_passes_lock_only_for_its_own_sake.py`.
