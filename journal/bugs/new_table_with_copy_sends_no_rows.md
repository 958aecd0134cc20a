# A new table's rows were not sent if its transaction copied it

- **Found by** a model that tested slots and clients.
- **Showed:** under `FOR ALL TABLES`, `CREATE TABLE`, `INSERT` and `ADD PRIMARY KEY` in one transaction sent no row, and no error.
- **Cause:** a copy's rows are saved ahead of the commit, and read only after a marker. A new table had none.
- **Fix:** a new table joins when it is made, and gets a marker whose note has the reader take those rows.
- **Cost:** one more past shape for such a table.
- **Test:** `tests/faults/fixed/new_table_with_copy_sends_no_rows.py`, and `tests/clients/test_slots_and_migrations.py`.
