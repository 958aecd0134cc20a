# A restore counted the rows that it left out

- **Found by** a model that tested upgrades and backups.
- **Showed:** "Restored 3 rows", with 2 in the table.
- **Cause:** the summary was the manifest's.
- **Fix:** it counts what was loaded, and says how many were left out.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_counts_rows_left_out.py`.
