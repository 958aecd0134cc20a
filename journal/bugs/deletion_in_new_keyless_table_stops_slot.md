# A deletion in a new table without a key stopped every slot

- **Found by** a model that tested slots and clients.
- **Showed:** it committed, and slots then failed at it with `55000` for good.
- **Cause:** a new table joined its publications only at the commit, so no statement was checked.
- **Fix:** it joins when it is made.
- **Cost:** that deletion fails with `55000`, as in PostgreSQL.
- **Test:** `tests/faults/fixed/deletion_in_new_keyless_table_stops_slot.py`.
