# A holder's own write fails a `FETCH` after an idle loan (open)

- **Found by** a model that tested the fix in [cursor_hides_write_of_other_user_of_lease](cursor_hides_write_of_other_user_of_lease.md), which brought it in.
- **Showed:** a needless `40001`, after the holder wrote, lent its lease to a client that wrote nothing, and took it back.
- **Cause:** the second comparison cannot tell the holder's writes from the borrower's.
- **No fix was tried.** The fix that brought it in stays, since its bug lost updates.
- **Test:** `tests/faults/open/own_write_fails_fetch_after_idle_loan.py`.
