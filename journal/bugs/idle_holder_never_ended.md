# idle_holder_never_ended

**Found by** a model that tested leases and transactions.

**How it showed.** A statement failed inside a savepoint after leasing some rows. The session then idled past its 60 s and kept them.

**Cause.** Only grants that were answered were recorded, and only those counted as held.

**Fix.** A transaction in which a request for leases has failed counts as holding some. Its commit frees them before it returns, also in tablets that it did not write.

**Cost.** Such a transaction has the idle limit even if the failed request got nothing.

**Test.** `what_a_failed_statement_took_counts_as_held_and_is_freed_by_any_commit`.
