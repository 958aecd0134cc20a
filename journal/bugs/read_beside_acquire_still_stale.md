# Other statements still gave a value that was older than the grant

- **Found by** a model that tested the fix of `read_beside_acquire_is_stale`.
- **Showed:** the leased row's old value came with the new token if the statement locked another table, passed the column to the acquire
  as a term or bound, or acquired in `SET`, `VALUES` or `RETURNING`. A write saved that value.
- **Cause:** only select lists were checked, any lock turned the check off, and every argument of an acquire was taken for a key.
- **Fix:** `sql/src/program/shown.rs` exempts only primary keys and the scans that are locked. Writes are checked too, before they commit.
- **Cost:** two more rounds for these statements, and `40001` if the holder that they waited for wrote any column of the row.
- **Test:** `read_beside_acquire_still_stale.py`.
