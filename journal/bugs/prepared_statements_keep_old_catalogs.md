# Prepared statements kept old catalogs alive

- **Found by** a model that tested rights.
- **Showed:** a node with a budget of 256 MiB grew by 16 MiB with each tiny `PREPARE`.
- **Cause:** a plan holds its catalog, which is on no session's account. So do snapshots and cursors.
- **Fix:** [outdated plans are shelved, and each role's old catalogs are bounded](../old-catalogs.md).
- **Cost:** A snapshot or a cursor beyond that bound fails with `53200`.
- **Test:** `tests/faults/fixed/prepared_statements_keep_old_catalogs.py`, `tests/faults/fixed/open_blocks_keep_old_catalogs.py`.
