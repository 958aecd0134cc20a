# A write that took its transaction's id failed behind LOCK TABLE

- **Found by** a model that tested the fix in [write_behind_lock_table.md](write_behind_lock_table.md).
- **Showed:** at READ COMMITTED, with no fault, a write that called `pg_current_xact_id()` failed with `40001` after waiting for the lock.
- **Cause:** the call counted as one that cannot be undone, so the statement could not start again.
- **Fix:** it no longer does. A statement that starts again keeps the id. A whole transaction starts again only if the client has seen nothing,
  and then takes a new one.
- **Cost:** none.
- **Test:** `table_locks.story`, and `xact_id_write_fails_behind_lock_table.py`.
