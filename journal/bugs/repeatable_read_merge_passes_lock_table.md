# A REPEATABLE READ `MERGE` passed `LOCK TABLE`

- **Found by** a model that tested the fix in [repeatable_read_insert_passes_lock_table](repeatable_read_insert_passes_lock_table.md).
- **Showed:** it inserted a second copy of a row that was added under the lock.
- **Cause:** a write's search for its own rows did not count as a read. But it also tells which rows are absent.
- **Fix:** every search at the snapshot counts.
- **Cost:** any such `UPDATE` or `DELETE` gets `40001` if rows changed under a lock since its snapshot, unless it names primary keys.
- **Test:** `tests/faults/fixed/repeatable_read_merge_passes_lock_table.py`.
