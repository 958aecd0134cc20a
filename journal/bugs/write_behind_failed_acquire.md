# A write sent behind a failed acquire was saved

- **Found by** a model that read the manual for its promises.
- **How it showed.** The manual offered an acquire, a Sync and a write as one pipeline. If the acquire failed, the write ran without a
  lease.
- **Cause.** A failed acquire left no trace on the connection.
- **Fix.** The manual no longer offers it. For programs that use it, the keys of a failed acquire are refused with `55L01` for as long as
  the client has sent ahead. The node cannot tell a write that arrives after the error has left from an ordinary one, so only
  `require_lease` refuses that.
- **Cost.** Nothing.
- **Test.** `a_write_that_was_sent_behind_a_failed_acquire_is_refused` in `cluster/protocol.rs`.
