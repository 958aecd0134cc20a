# A reader undid a migration that swapped tables by renaming

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** a transaction wrote a balance from the old table into the corrected copy that had taken its name, and both committed.
- **Cause:** a lock left its mark only if rows were written or the storage was gone.
- **Fix:** it also does if the table's name, its schema or that schema's name has changed, or a column's name stands for another column.
- **Cost:** a transaction that reads a table before its rename and writes it afterwards gets `40001`.
- **Test:** `tests/faults/fixed/renamed_table_lets_reader_undo_migration.py`, and `table_locks.story`.
