# A load passes a table lock that its owner forgot (open)

- **Found by** a model that tested loads.
- **Shows:** a load loses its anchor, a migration locks the table, the owner dies, and the load commits unconverted rows.
- **Cause:** a table lock's end is logged only for a planned move.
- **Test:** `tests/faults/open/load_passes_lock_table_that_owner_forgot.py`.
