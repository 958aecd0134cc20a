# A feed missed a new table

- **Found by** a model that tested clients and ordinary SQL.
- **Showed:** a node that had been cut off for a second answered `42P01`.
- **Cause:** a change that only adds names does not wait for every node, and the feed did not look a missing name up afresh.
- **Fix:** it does.
- **Cost:** none.
- **Test:** `tests/faults/fixed/feed_misses_new_table_after_cut.py`.
