# A write behind an acquire that failed early was saved

- **Found by** a model that tested the fix in [write_behind_failed_acquire.md](write_behind_failed_acquire.md).
- **Showed:** a write that was sent behind an acquire was saved with no lease, if the acquire failed before its key was known: in Parse or
  Bind, in an argument, or since an earlier statement had failed. So was one behind a try that gave NULL.
- **Cause:** only the keys that an acquire had got to were refused.
- **Fix:** after an error the connection looks for acquires in the text of what failed or was dropped. If it cannot tell all their keys, it refuses
  every write that has no explicit lease, while the client is ahead. A try that gave NULL keeps out writes of its keys for as long.
  The write that the released manual shows ends with `RETURNING lease_release()`. That one is refused however late it arrives, if the last
  acquire failed and there is nothing to release.
- **Cost:** an unrelated write that was sent behind such an acquire fails too.
- **Left open:** a write that does not release, and arrives after the error has left, looks like that of a client which has seen the error.
  Only `require_lease` refuses it, as the released manual says.
- **Test:** `so_is_a_write_behind_an_acquire_that_never_got_to_its_key` in `cluster/protocol.rs`, and `write_after_failed_acquire.py`.
