# A statement's second write passed `LOCK TABLE`

- **Found by** a model that tested the core.
- **Showed:** after a write in `WITH`, an insert waited behind the lock, and then saved an old price and a serial value that was given again.
- **Cause:** the first row that was written ended the watch for table locks, for all tables.
- **Fix:** each body of a statement watches anew, and meets the lock of a table in which it wrote nothing. In a block the statement returns to a savepoint of its own, and starts again.
- **Cost:** that transaction keeps the old values of its writes. If it has loaded, it gets `40001`.
- **Test:** `tests/faults/fixed/second_write_in_with_passes_lock_table.py`, and `exact_locks.story`.
