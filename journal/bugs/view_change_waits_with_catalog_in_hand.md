# A migration waits for a view's writer with the catalog in hand

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** a migration's second definition waited for a view's writer, which then made an index. The migration got `40P01`. Both commit in 0.4.0.
- **Cause:** definitions change one transaction at a time, and a change to a view waits for its writers, as one to a table does.
- **Fix:** none yet. The migration would have to give up the catalog and be carried over the writer's definitions, but both number their objects from the same version.
- **Rejected:** not waiting, as in 0.4.0. Rows from the old view then commit after the migration, which is worse.
- **Test:** `tests/faults/open/view_change_waits_with_catalog_in_hand.py`.
