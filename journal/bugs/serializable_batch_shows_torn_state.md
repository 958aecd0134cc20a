# serializable_batch_shows_torn_state

**Found by** a model that tested clients and connectors.

**How it showed.** A SERIALIZABLE transaction that had lost a lease was shown half of a transfer by a pipeline, or after `ROLLBACK TO SAVEPOINT`.

**Cause.** The first try failed, but kept the row that it was granted. The second took that row, and so met nothing new for which to vouch.

**Fix.** Owners vouch for the leases whenever any grant of the transaction is newer than their last word, so every try fails.

**Cost.** None.

**Test.** `a_serializable_writer_that_lost_a_lease_fails_at_every_try`.
