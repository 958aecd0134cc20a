# A stale holder's insert was saved if it released

- **Found by** a model that tested leases and transactions.
- **How it showed.** After its lease had expired, a holder's `INSERT .. RETURNING lease_release()` was saved. A live holder's was refused by
  `require_lease`.
- **Cause.** `RETURNING` is computed before the row is written. The release made the connection forget the lease, so the insert was an
  ordinary one. Calls in `VALUES`, `SET`, a subquery, an upsert and the arguments of `EXECUTE` did the same.
- **Fix.** A release in a statement that writes is only noted, and is carried out once the transaction has committed (`txn/src/release.rs`).
  That goes for leases already known to be lost too.
- **Cost.** Such a write asks the owner once more whether the lease is live. The one-record `UPDATE` and `DELETE` are unchanged.
- **Test.** `releases_in_writes.story`.
