# A cursor with `FOR KEY SHARE` and a stronger lock fails for an update of other columns

- **Shows:** a needless `40001`. No row is wrong.
- **Cause:** that of [key_share_cursor_fails_for_plain_update](key_share_cursor_fails_for_plain_update.md). This cursor must not lock ahead of its fetches.
- **Fix:** that of [key_share_scan_never_ends_beside_writers](key_share_scan_never_ends_beside_writers.md).
- **Test:** `tests/faults/fixed/mixed_key_share_cursor_fails.py`.
