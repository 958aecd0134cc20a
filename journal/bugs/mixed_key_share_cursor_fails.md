# A cursor with `FOR KEY SHARE` and a stronger lock fails for an update of other columns (open)

- **Shows:** a needless `40001`. No row is wrong.
- **Cause:** that of [key_share_cursor_fails_for_plain_update](key_share_cursor_fails_for_plain_update.md). This cursor must not lock ahead of its fetches.
- **A fix** needs grants that tell whether a row's writer had shut out key shares.
- **Test:** `tests/faults/open/mixed_key_share_cursor_fails.py`.
