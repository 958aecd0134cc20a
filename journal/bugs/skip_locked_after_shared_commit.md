# skip_locked_after_shared_commit

**Found by** a model that tested the core.

**How it showed.** `FOR UPDATE SKIP LOCKED` with a `LIMIT` passed over a row that a committed transaction had shared, when the committer's node was further from the owner than the worker's.

**Cause.** `LockFirst` waited for the decisions of prepared writers, but not of prepared sharers.

**Fix.** It waits for decisions as `Lock` does.

**Cost.** None.

**Test.** `a_worker_does_not_skip_a_row_that_a_committed_transaction_shared`.
