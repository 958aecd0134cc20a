# A first `COPY` behind `LOCK TABLE` dooms its block (open)

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Shows:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** only planned statements renew a snapshot that a lock has overtaken.
- **Tried, in bc6d96fa:** forgetting it, which [left none](first_copy_behind_lock_table_leaves_no_snapshot.md) and was undone. Taking a new one at once was not tried.
- **Test:** `tests/faults/open/first_copy_behind_lock_table_dooms_block.py`.
