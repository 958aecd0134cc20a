# A view's migration deadlocks with its writer (partly open)

- **Found by** a model that read the fix in [view_change_waits_with_catalog_in_hand](view_change_waits_with_catalog_in_hand.md).
- **Shows:** `40P01` for a migration that may not step aside.
- **Fixed** for one that has altered a role or its memberships. It was kept out because two sound grants can form a cycle, which carrying it over now checks.
  One that has loaded rows was found to step aside already.
- **Open** above READ COMMITTED, where it would take in tables that are newer than what it has read. Also after `DROP ROLE`, since a grant to the old role could pass to a new one of that name.
- **Not a bug:** the suspicion that it reuses an object's number afterwards. Before it lets go it commits a version above all its numbers, and it numbers nothing until it has the catalog back.
- **Test:** `migrations.story` for the fix and the numbers, and `tests/faults/open/view_migration_deadlocks_with_its_writer.py`.
