# A cancelled batch kept its leases

- **Found by** a model that tested leases and transactions.
- **How it showed.** An acquire of 600 rows failed with `57014`, and all 600 leases stayed, with tokens that nobody knew.
- **Cause.** Only a cancel during the request itself gave them back. A statement can fail after that too, for any reason.
- **Fix.** The connection lists what the running statement has acquired, and releases it if the statement fails (`txn/src/statement.rs`). A
  failed batch also ends its transaction leases before it releases, so that no grant that is still waiting at an owner comes after the
  release.
- **Cost.** The error waits up to a second for the release.
- **Test.** `releases_in_writes.story`, and `a_range_that_fails_at_one_tablet_is_not_granted_late_at_another` in
  `tablet/tests/owner/ranges.rs`.
