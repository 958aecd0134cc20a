# A batch behind a table lock replaced a saved row

- **Found by** a model that tested the fix that was tried for [batch_of_inserts_reorders_locks](batch_of_inserts_reorders_locks.md), which brought it in.
- **Showed:** a plain insert of an existing key committed, and the old row was gone.
- **Cause:** a later statement took the earlier ones' leases. When that met a table lock, only it ran again, and nobody checked that their keys were vacant.
- **Fix:** that change was undone.
- **Test:** `tests/faults/fixed/batch_behind_table_lock_overwrites_row.py`.
