# locked_subquery_half_transaction

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A statement with a locking subquery showed a new order without its lines, and a guarded DELETE removed it.

**Cause.** The subquery leased its keys outright, and the grant brought rows that were inserted after the statement's snapshot.

**Fix.** A statement whose bodies share a snapshot finds its candidates there, and then leases them, at the cost of one more read. It also shares one when a plain read comes before a locking lookup.

**Test.** `tests/stories/changed_under_waiters.story`.
