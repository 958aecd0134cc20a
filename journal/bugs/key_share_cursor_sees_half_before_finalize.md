# A `FOR KEY SHARE` cursor fails until an upgrade is finalized (open)

- **Found by** a model that tested key shares.
- **Shows:** a needless `40001` for an updated row.
- **Cause:** only version 5 can [ask an owner](../key-shares.md) which kind of writer changed it.
- **Argued against:** asking sooner breaks the rule for new messages, and an older gateway does not weaken its leases. Showing the snapshot's row misses a write under `FOR UPDATE`, and the latest shows half a transfer.
- **Test:** `tests/faults/open/key_share_cursor_sees_half_before_finalize.py`.
