# An index kept the entries of a column's old type

- **Found by** a model that tested indexes.
- **Showed:** a column became `text` during a build, and the index then missed a row.
- **Cause:** the entries were accepted if the storage and the index's definition were the same.
- **Fix:** the columns that the index reads must have kept their types too.
- **Cost:** the index is then built again under the table's lease.
- **Test:** `tests/faults/fixed/build_keeps_entries_of_old_type.py`.
