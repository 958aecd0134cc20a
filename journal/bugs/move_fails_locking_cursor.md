# A move fails a locking cursor (open)

- **Found by** a model that read the code of locks.
- **Shows:** a needless `40001` at READ COMMITTED, for an updated row.
- **Cause:** a new owner assumes that any key has changed.
- **A fix** must hand over the times of changed keys, refills and replaced rows.
- **Test:** `tests/faults/open/move_fails_locking_cursor.py`.
