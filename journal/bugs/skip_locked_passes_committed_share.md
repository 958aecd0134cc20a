# skip_locked_passes_committed_share

**Found by** a model that tested clients.

**How it showed.** With the committing node paused for 10 ms at a time, `FOR UPDATE SKIP LOCKED` with a `LIMIT` left out a free row.

**Cause.** That of [skip_locked_after_shared_commit](skip_locked_after_shared_commit.md).

**Fix.** The same.

**Cost.** None.

**Test.** `a_worker_does_not_skip_a_row_that_a_committed_transaction_shared`.
