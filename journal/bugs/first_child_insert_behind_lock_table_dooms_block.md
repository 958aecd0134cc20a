# A child's first insert behind `LOCK TABLE` dooms its block (open)

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Shows:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** its foreign key waits for the lock after the statement has settled its snapshot.
- **Tried, in bc6d96fa:** renewing it afterwards, which [gave wrong answers](renewed_first_snapshot_lacks_skipped_row.md) and was undone.
- **Test:** `tests/faults/open/first_child_insert_behind_lock_table_dooms_block.py`.
