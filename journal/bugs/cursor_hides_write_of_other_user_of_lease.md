# A cursor hid the write of a lease's other user

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** a holder lent its lease, took it back, fetched an old row, and undid the borrower's write.
- **Cause:** each lease was compared only once.
- **Fix:** an attached lease that is taken back is compared again. For one that is not attached, see [cursor_hides_write_between_two_uses](cursor_hides_write_between_two_uses.md).
- **Test:** `tests/faults/fixed/cursor_hides_write_of_other_user_of_lease.py`.
