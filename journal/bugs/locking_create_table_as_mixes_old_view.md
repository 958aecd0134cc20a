# A locking `CREATE TABLE AS` mixed an old view with a new row

- **Found by** a model that tested the fix in [waiting_update_mixes_old_view_and_new_row](waiting_update_mixes_old_view_and_new_row.md).
- **Showed:** `CREATE TABLE .. AS SELECT .. FOR UPDATE` waited for a row that a migration converted, and saved it as seen through the replaced view.
- **Cause:** it runs its query by another path, which lacked the check at the end.
- **Fix:** it has that check if it locks.
- **Test:** `tests/faults/fixed/locking_create_table_as_mixes_old_view.py`.
