# A write that failed released its lease

- **Found by** a model that tested leases and transactions.
- **How it showed.** `UPDATE .. RETURNING lease_release()` failed with `23505`, `23514` or `55P03`, and the lease was gone. The client's
  second try was an ordinary write, and overwrote a rival's.
- **Cause.** The release was queued for the transaction's end, however that came.
- **Fix.** A write's release is dropped by a rollback, by `ROLLBACK TO` and by a commit that fails. A `SELECT lease_release()` still
  survives them.
- **Cost.** A program that rolls such a write back must now release the lease itself.
- **Test.** `releases_in_writes.story`.
