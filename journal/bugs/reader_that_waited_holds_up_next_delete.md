# A reader that had waited held up the next large delete

- **Found by** a model that read the fix in [serializable_read_deadlocks_large_delete](serializable_read_deadlocks_large_delete.md), which brought it in.
- **Showed:** a large `DELETE` waited for a SERIALIZABLE transaction that had read none of its rows.
- **Cause:** that reader had waited for an earlier delete by asking for a key share, which it then kept.
- **Fix:** the owner frees that share when its turn has come.
- **Cost:** none.
- **Test:** `tests/faults/fixed/reader_that_waited_holds_up_next_delete.py`.
