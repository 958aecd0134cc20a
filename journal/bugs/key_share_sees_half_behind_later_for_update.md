# A key share saw half a transfer that ended with `FOR UPDATE`

- **Found by** a model that tested the fix in [key_share_sees_half_behind_idle_delete](key_share_sees_half_behind_idle_delete.md), which left it.
- **Showed:** one new balance and one old.
- **Cause:** a lease was not weakened once a `FOR UPDATE` had accepted its row, even if no write followed.
- **Fix:** it is weakened unless one did.
- **Cost:** none.
- **Test:** `tests/faults/fixed/key_share_sees_half_behind_later_for_update.py`.
