# A write that arrives after a failed acquire's error is an ordinary one

- **Found by** a model that tested the fix in [write_after_failed_acquire.md](write_after_failed_acquire.md).
- **Showed:** a client sent an acquire and a write without waiting. The acquire failed, the write was delayed until that error had left, and it was saved.
- **Cause:** nothing in such a write says that it counts on a lease.
- **No fix is possible** that keeps documented programs working. Take two clients that send the same bytes: an acquire, and then a plain
  `UPDATE` of its row. The first sends both at once, and the network delays the second. The other reads the `55P03`, and then writes under
  a transaction lease, as any write may. It may as well be a pool's next client. The node sees the same bytes at the same times from both,
  so it must answer both alike. The second is correct by every released manual, and its write must be saved.
  - No message of PostgreSQL's protocol acknowledges an error, and the node cannot ask for an answer outside logins and `COPY`.
  - TCP's acknowledgements show what a kernel or proxy has received, and not what a program has read.
  - Refusing the key for some time, or until a release, fails the second client. A time limit also lets a longer delay through.
- **What does refuse it:** `RETURNING lease_release()`, `lease_use` or `require_lease`, each of which says that the write needs a lease. The
  manual of 0.2.0 offered this pipeline with the warning that the write runs anyway, and today's says to wait for the token.
- **It breaks no promise,** so it is now a rule in `docs/leases.md`.
- **Test** of that rule: `tests/faults/fixed/late_write_is_an_ordinary_write.py`.
