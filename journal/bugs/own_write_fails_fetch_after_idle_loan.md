# A holder's own write fails a `FETCH` after an idle loan

- **Found by** a model that tested the fix in [cursor_hides_write_of_other_user_of_lease](cursor_hides_write_of_other_user_of_lease.md), which brought it in.
- **Showed:** a needless `40001`, after the holder wrote, lent its lease to a client that wrote nothing, and took it back.
- **Cause:** the second comparison cannot tell the holder's writes from the borrower's.
- **Fix:** after a commit under a lease, a connection that has a held cursor takes the time, and has the owners confirm that it is still the user. Writes up to that time are its own, and a later user's come after it.
  The time of the commit's answer alone would not do, since a borrower may write before that arrives.
- **Cost:** one round trip after each such commit, only while a `WITH HOLD` cursor is open.
- **Test:** `tests/faults/fixed/own_write_fails_fetch_after_idle_loan.py` and `borrowers_write_after_own_fails_fetch.py`.
