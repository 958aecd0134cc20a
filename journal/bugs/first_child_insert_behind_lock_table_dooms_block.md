# A child's first insert behind `LOCK TABLE` doomed its block

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Showed:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** its foreign key waits for the lock after the statement has settled its snapshot.
- **Tried, in bc6d96fa:** renewing it afterwards, which [gave wrong answers](renewed_first_snapshot_lacks_skipped_row.md) and was undone.
- **Fix:** a first statement that has leased all that it read takes a new snapshot before it ends.
- **Cost:** one more snapshot after such a wait.
- **What is left:** one that has searched, skipped a row, exported its snapshot, made a lease call or become a load keeps the old one, and so can still get `40001`.
- **Test:** `tests/faults/fixed/first_child_insert_behind_lock_table_dooms_block.py`.
