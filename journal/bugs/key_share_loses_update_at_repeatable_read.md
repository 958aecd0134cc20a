# A key share lost updates at REPEATABLE READ

- **Found by** a model that tested the core, in its record of clients' requests. 0.4.0 has it too.
- **Showed:** twelve clients read a counter `FOR KEY SHARE` and wrote back one more. After 405 commits it was 230, with no fault.
- **Cause:** a read of one row showed the row of its grant. A key share waits for no update, so that row could lack a write that was still being saved at a time
  below the snapshot. The block's own update then saw no conflict.
- **Fix:** that shortcut is gone at REPEATABLE READ. The row comes from the snapshot, as it did for joins and cursors.
- **Cost:** a round for such a read.
- **Test:** `tests/faults/fixed/key_share_loses_update_at_repeatable_read.py`. Three of its eight forms failed before.
