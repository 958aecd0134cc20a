# held_after_large_commit

**Found by** a model that tested leases and transactions.

**How it showed.** After the commit of an update of 50,000 rows, `NOWAIT`, `SKIP LOCKED` and `lease_try_acquire` found its first row held.

**Cause.** An ended holder's claims are freed 2,048 a turn, and the rest still counted as a rival's.

**Fix.** A request that does not queue waits while such a claim is in its way.

**Cost.** It may wait about a millisecond for each 2,048 claims.

**Test.** `the_rows_of_a_large_transaction_are_free_before_all_its_claims_are_gone`.
