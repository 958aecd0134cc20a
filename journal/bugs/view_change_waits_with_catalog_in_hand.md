# A migration waits for a view's writer with the catalog in hand

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** a migration's second definition waited for a view's writer, which then made an index. The migration got `40P01`. Both commit in 0.4.0.
- **Cause:** definitions change one transaction at a time, and a change to a view waits for its writers, as one to a table does.
- **Fix:** the migration offers itself as the deadlock's victim. It then moves the catalog's version past the numbers that it has given out, guards its new storage, and gives up
  the lease on definitions. After its wait it takes that again, and is carried over the others' changes, which now also checks names and schemas. See `ddl/aside.rs`.
- **Cost:** none without such a deadlock. At other isolation levels, after a load or a change to a role, and before `finalize`, the migration still gets `40P01`.
- **Rejected:** stepping aside at every wait. A third migration could then take the catalog and wait for this one's tables, which is a new deadlock.
- **Rejected:** not waiting, as in 0.4.0. Rows from the old view then commit after the migration, which is worse.
- **Test:** `tests/faults/fixed/view_change_waits_with_catalog_in_hand.py`, and `migrations.story`.
