# A held cursor hid a write between two uses of a lease

- **Found by** a model that fixed [cursor_hides_write_of_other_user_of_lease](cursor_hides_write_of_other_user_of_lease.md).
- **Showed:** an old row, if another user of a pooled lease wrote it between two of this connection's `lease_use` transactions. Coming back by the lease's name did the same.
- **Cause:** the lease was compared once. Comparing at each use [fails the cursor for the holder's own writes](own_write_outdates_cursor_at_lease_use.md), as was tried.
- **Fix:** an owner says which user a takeover replaced, and the cursor remembers which user the connection last was. It compares again unless the two are the same.
  That answer is not logged. If it is lost and asked for again, the cursor compares, which at worst gives a needless `40001`.
- **Test:** `tests/faults/fixed/cursor_hides_write_between_two_uses.py`.
