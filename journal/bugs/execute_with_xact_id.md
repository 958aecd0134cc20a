# An id taken in an argument of `EXECUTE` was not the statement's

- **Found by** a model that tested leases and transactions.
- **How it showed.** `pg_xact_status` called a saved insert aborted, and an update was applied twice.
- **Cause.** The arguments were computed before the statement began, which then took itself for a whole transaction that had done nothing
  yet. So it was saved apart from the id, or run again without it.
- **Fix.** If an argument makes a call that acts, the transaction has begun, as after an earlier statement.
- **Cost.** Such a statement is not retried by the node.
- **Test.** `releases_in_writes.story`.
