# New system columns changed old views

- **Found by** a model that tested upgrades.
- **Showed:** after an upgrade from 0.3.0, `leasegrid.nodes.zone` captured a user's column in a view.
- **Cause:** a view stores a system table by its name alone.
- **Fix:** in views of catalogs and backups up to version 3, each system table that has changed becomes a subquery with its old columns. The lists
  came from asking the released programs.
- **Cost:** a catalog that 0.4.0 has saved no longer says which views are older, so those must be made again. Each later column needs the same step.
- **Test:** `tests/faults/long/new_system_columns_change_old_views.py`, and `test_definitions_that_only_earlier_releases..` in
  `tests/clients/test_restore.py`.
