# A reader undid an update that was made under `LOCK TABLE`

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** a transaction wrote back a balance that it had read before or during the lock, and both committed. `ALTER TABLE` and `TRUNCATE` passed such readers too.
- **Cause:** reads and table locks do not wait for each other, and a lock's end was compared only with the start of a statement.
- **Fix:** an `ACCESS EXCLUSIVE` lock under which rows change commits a mark in the catalog's table. If a table that a transaction writes may have been locked since its
  first read, its commit looks at the marks of all that it read, and fails with `40001` if one is later.
- **Rejected:** the owner's memory of a lock's end alone. It does not know the mode, and a move would have failed every such transaction.
- **Cost:** such a lock's commit involves the catalog's tablet. The reader fails where PostgreSQL makes one of them wait.
- **Test:** `tests/faults/fixed/lock_table_lets_reader_undo_its_update.py`, and `table_locks.story`.
