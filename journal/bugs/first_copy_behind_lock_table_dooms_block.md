# A first `COPY` behind `LOCK TABLE` doomed its block

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Showed:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** only planned statements renew a snapshot that a lock has overtaken.
- **Tried, in bc6d96fa:** forgetting it, which [left none](first_copy_behind_lock_table_leaves_no_snapshot.md) and was undone. Taking a new one at once was not tried.
- **Fix:** a first statement that has leased all that it read takes a new snapshot before it ends.
- **Cost:** one more snapshot after such a wait.
- **What is left:** one that has searched, skipped a row, exported its snapshot, made a lease call or become a load keeps the old one, and so can still get `40001`.
- **Test:** `tests/faults/fixed/first_copy_behind_lock_table_dooms_block.py`.
