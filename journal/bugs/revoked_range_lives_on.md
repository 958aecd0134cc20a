# A range that was revoked while it was granted lived on

- **Found by** a model that tested leases and transactions.
- **How it showed.** `lease_revoke` ended the part that was granted, and a slow owner granted its part afterwards. Writes there were saved.
- **Cause.** An owner ignores the revocation of a token that it has not granted yet, and nothing checked the parts together.
- **Fix.** Every use of a range asks all its parts. The acquire of a range over several tablets asks them too, and ends the rest if one is
  missing. Its token is then that of a lease revoked just after its grant.
- **Cost.** One more round for such an acquire.
- **Test.** `a_range_that_is_revoked_between_its_grants_ends_whole` in `tablet/tests/owner/ranges.rs`.
