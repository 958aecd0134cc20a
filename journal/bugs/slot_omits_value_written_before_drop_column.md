# A row came without a column that its transaction dropped later

- **Found by** a model that tested slots and clients.
- **Showed:** a subscriber that kept the column got NULL.
- **Cause:** all of a commit's rows were sent in the shape after it.
- **Fix:** the marker's note has the shape of the last write, with any column that earlier ones had.
- **Cost:** a subscriber must still have that column, as with PostgreSQL.
- **Test:** `tests/faults/fixed/slot_omits_value_written_before_drop_column.py`, and `tests/clients/test_slots_and_migrations.py`.
