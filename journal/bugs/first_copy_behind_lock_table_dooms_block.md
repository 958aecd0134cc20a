# A first `COPY` behind `LOCK TABLE` doomed its block

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Showed:** a needless `40001` at REPEATABLE READ, since [reads count as of the snapshot](repeatable_read_insert_passes_lock_table.md).
- **Cause:** only planned statements gave up a snapshot that a lock had overtaken.
- **Fix:** a first `COPY` does too, as it reads nothing by its snapshot.
- **Cost:** none.
- **Test:** `tests/faults/fixed/first_copy_behind_lock_table_dooms_block.py`.
