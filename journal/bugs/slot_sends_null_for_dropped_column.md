# A slot sent NULL in a column that its transaction had dropped

- **Found by** a model that tested the fixes to slots.
- **Showed:** after a write, `DROP COLUMN` and an insert in one transaction, that row came with NULL in the column. If a new column took the name, earlier rows came with NULL.
- **Cause:** all of a transaction's rows were sent in one shape.
- **Fix:** the marker's note lists the columns that were dropped between writes, and each row is described by itself. Its length tells which of two columns with one name it had. An inserted row comes without a dropped column in which it has no value. One that takes the key of a deleted row is remarked as inserted.
- **Cost:** more `Relation` messages in such a transaction. A row that was inserted with NULL before the drop looks like one from after it, so a subscriber gives it the column's default.
- **Test:** `tests/faults/fixed/slot_sends_null_for_dropped_column.py`, and `tests/clients/test_slots_and_migrations.py`.
