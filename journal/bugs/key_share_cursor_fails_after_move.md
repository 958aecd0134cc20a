# A `FOR KEY SHARE` cursor failed after a move

- **Found by** a model that tested [the new key shares](../key-shares.md), which brought it in.
- **Showed:** `40001` for a plain update.
- **Cause:** a new owner assumes that any key has changed.
- **Fix:** a handover logs when key shares were last kept out of a written row. If that is before the snapshot, no key has changed.
- **Cost:** an entry in the log. Other locking cursors still fail so, and this one does after such a write: `tests/faults/open/move_fails_locking_cursor.py`.
- **Test:** `tests/faults/fixed/key_share_cursor_fails_after_move.py`.
