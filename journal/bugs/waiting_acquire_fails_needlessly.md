# An acquire that showed only keys failed after its wait

- **Found by** a model that tested the fix of `read_beside_acquire_is_stale`.
- **Showed:** `SELECT count(lease_acquire('t', id)) FROM t WHERE n > 0` failed with `40001` if the holder that it waited for wrote the row.
  So did a parameter, a key or another table's column beside the token. In 0.2.0 all of them succeed.
- **Cause:** every input of the select list that was not passed to the acquire was taken for a value of the leased row.
- **Fix:** `sql/src/program/shown.rs` follows what a statement returns or saves back to its scans. Grants are checked only in the tables
  that it finds.
- **Cost:** none. For counts, see [count_beside_acquire_fails_needlessly.md](count_beside_acquire_fails_needlessly.md).
- **Test:** `waiting_acquire_fails_needlessly.py`.
