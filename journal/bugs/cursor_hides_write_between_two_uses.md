# A held cursor hides a write between two uses of a lease (open)

- **Found by** a model that fixed [cursor_hides_write_of_other_user_of_lease](cursor_hides_write_of_other_user_of_lease.md).
- **Shows:** an old row, if another user of a pooled lease wrote it between two of this connection's `lease_use` transactions.
- **Cause:** the lease is compared once. Comparing at each use [fails the cursor for the holder's own writes](own_write_outdates_cursor_at_lease_use.md), as was tried.
- **Not fixed.** The connection would have to remember which user it last was.
- **Test:** `tests/faults/open/cursor_hides_write_between_two_uses.py`.
