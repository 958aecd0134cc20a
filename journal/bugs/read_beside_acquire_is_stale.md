# A value beside a token was older than the grant

- **Found by** a model that tested locks.
- **Showed:** `SELECT lease_acquire('t', id), n FROM t WHERE id = 1` waited, and gave the token with the `n` from before the last holder's
  write. Adding to it under the lease lost that write.
- **Cause:** grants were checked only against what a statement would read later.
- **Fix:** a select list that shows more than its keys beside an acquire reads at a snapshot. It fails with `40001` if that hides a write to a
  key that it is granted (`sql/src/run/grants.rs`).
- **Cost:** two more rounds for such a statement, which now fails whenever the holder that it waited for wrote the row.
- **Test:** `lease_users.story`, and `read_beside_acquire_is_stale.py`.
