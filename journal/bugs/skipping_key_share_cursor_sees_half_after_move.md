# A `FOR KEY SHARE` cursor saw half a transfer after a move

- **Found by** a model that tested [the new key shares](../key-shares.md), which brought it in.
- **Showed:** one old balance and one new, with `SKIP LOCKED`.
- **Cause:** where an owner could not tell which kind of writer had changed a row, a cursor showed the latest.
- **Fix:** it fails with `40001` there. After a move the owner [can now often tell](key_share_cursor_fails_after_move.md).
- **Cost:** that error is needless after a plain update. It comes when an owner is new or has forgotten, and until version 5 is active.
- **Test:** `tests/faults/fixed/skipping_key_share_cursor_sees_half_after_move.py`, and `key_share_cursor_guesses_no_row.py`.
