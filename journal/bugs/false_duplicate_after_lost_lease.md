# false_duplicate_after_lost_lease

**Found by** a model that tested client histories under faults.

**How it showed.** After an owner's death, an `UPDATE` of a table's only row failed with `23505`. Checks and arithmetic could fail falsely too.

**Cause.** The statement computed from the row that came with a lease which was since lost. Only a commit checked the lease, and an error never gets there.

**Fix.** Before an error that rows can cause leaves a transaction with leases, their owners vouch for them. A loss takes the error's place, and is retried as usual.

**Cost.** One round trip for such an error.

**Test.** `what_follows_from_a_lost_lease_is_not_the_clients_fault`.
