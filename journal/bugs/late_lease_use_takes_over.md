# late_lease_use_takes_over

**Found by** a model that tested leases and transactions.

**How it showed.** A `lease_use` that had timed out arrived after the client's next one, and that transaction failed with `55L01`.

**Cause.** Whichever request arrived last became the lease's user.

**Fix.** An owner refuses a request whose identity is older than the user's. A node that still waits for the answer asks again with a new one. Two calls that lie within their nodes' clock skew may still be ordered either way.

**Cost.** One more request for a `lease_use` from a node whose clock is behind.

**Test.** `a_use_that_arrives_late_leaves_the_lease_to_its_later_user`.
