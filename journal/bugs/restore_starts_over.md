# A restore started over after any failure

- **Found by** a study of what the code assumes: 40 TB are millions of requests, and outlast temporary keys.
- **Cause:** its storage was kept only by its session's guard, and its place only in its node's memory.
- **Fix:** a row for each storage says how far it is, and changes in the commit that adds the rows. See [the archive at 200 nodes](../archive-at-scale.md#going-on-after-a-failure).
- **Test:** `tests/faults/fixed/restore_starts_over.py`.
