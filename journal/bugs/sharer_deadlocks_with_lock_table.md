# A waiting LOCK TABLE deadlocked with the transaction that it waited for

- **Found by** a model that tested the fix in [write_of_no_rows_passes_lock_table.md](write_of_no_rows_passes_lock_table.md).
- **Showed:** `40P01`, when a transaction with a row in a later tablet went on to write in an earlier one, or wrote no row. `ALTER TABLE` and `TRUNCATE` did the same.
- **Cause:** the lock held each tablet while it waited for the next.
- **Fix:** it only keeps its place in each tablet until its turn has come in all, and then takes them at once. A place is no direct wait, so the search
  for deadlocks lets the other transaction pass it.
- **Cost:** one more round for each table that is locked or changed, and for each of a changed table's indexes.
- **Test:** `tests/faults/fixed/sharer_deadlocks_with_lock_table.py`.
