# A cursor with `FOR KEY SHARE` and a stronger lock fails for an update of other columns

- **Found by** a model that read the fix below.
- **Showed:** a needless `40001`. No row is wrong.
- **Cause:** that of [key_share_cursor_fails_for_plain_update](key_share_cursor_fails_for_plain_update.md). This cursor must not lock ahead of its fetches.
- **Fix:** owners [say which kind of writer changed a row](../key-shares.md), so it neither starts again nor leases ahead.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/mixed_key_share_cursor_fails.py`.
