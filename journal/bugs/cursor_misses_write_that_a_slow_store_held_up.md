# A cursor missed a write that a slow store held up

- **Found by** a model that tested the core with a record of clients' requests under faults.
- **Showed:** a lease's holder fetched an old row with no `40001`, and overwrote an acknowledged update.
- **Cause:** a read without a snapshot [was taken to show](cursor_misses_write_that_was_being_saved.md) all writes up to its page's `newest`. That is only an upper bound, and is the present time once the ceiling has lapsed.
- **Fix:** that rule is gone. A lookup whose rows may be taken later always has a snapshot.
- **Cost:** a round for a short cursor, or for a lookup of several rows with a row limit in a block.
- **Test:** `tests/faults/fixed/cursor_misses_write_that_a_slow_store_held_up.py`.
