# A lookup moved columns that nobody named

- **Found by** a model that tested an order service.
- **Showed:** listing the states of 20 shipments with labels of 64 kB sent 1.6 MB between nodes.
- **Cause:** a read named no columns.
- **Fix:** it names those that it can do without (`NarrowRead`), and the owner puts NULL in their places in rows of 1 KiB or more.
- **Left:** a lease still brings its whole row, since a write logs all of it. So do reads that a driver's pipeline sends together, and columns past the 128th.
- **Test:** `tests/faults/fixed/lookup_ships_columns_that_it_does_not_name.py`.
