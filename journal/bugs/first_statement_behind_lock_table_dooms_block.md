# A first statement behind `LOCK TABLE` doomed its block

- **Found by** a model that tested the fix in [repeatable_read_insert_passes_lock_table](repeatable_read_insert_passes_lock_table.md), which brought it in.
- **Showed:** `40001` at the commit of a REPEATABLE READ block that had read nothing before the lock ended.
- **Cause:** the short path for one row does not watch for table locks, so it kept its old snapshot. And a row that was leased by its key counted as read at that snapshot.
- **Fix:** the block takes a new snapshot after such a statement. Leases by key no longer count, since they fail by themselves if the row has changed.
- **Rejected:** starting it again. The generated stories showed that it then passes a changed row, where PostgreSQL gives `40001`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/first_statement_behind_lock_table_dooms_block.py`, and `table_locks.story`.
