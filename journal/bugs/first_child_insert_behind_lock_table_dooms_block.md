# A child's first insert behind `LOCK TABLE` doomed its block

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Showed:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** its foreign key waited for the lock after the statement had decided to keep its snapshot.
- **Fix:** a first statement that has searched nothing decides again after those checks. One that has searched keeps its snapshot, and can still get `40001`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/first_child_insert_behind_lock_table_dooms_block.py`.
