# A named batch that was partly granted never succeeded

- **Found by** a model that tested leases and transactions.
- **How it showed.** Each retry with the same `request_id` failed with `55P03`, and kept the granted half from everyone else.
- **Cause.** The search for an earlier try renewed what it found, and failed as a whole. The retry then waited for its own leases.
- **Fix.** The search only looks (`txn/src/named.rs`). The retry keeps what it finds and takes the rest. What remains of a range is revoked
  first.
- **Cost.** One more round for an attached acquire with a name.
- **Test.** `lease_users.story`, and `a_retry_by_name_replaces_half_a_range` in `tablet/tests/owner/ranges.rs`.
