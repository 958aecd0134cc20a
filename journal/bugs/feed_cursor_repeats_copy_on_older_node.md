# A feed's cursor repeated a copy on an older node

- **Found by** a model that tested the fix in `feed_shows_row_twice_after_table_copy.md`, which brought it in.
- **Showed:** during an upgrade, a node of 0.4.0 sent a table's copied rows again from the first.
- **Cause:** a cursor within a copy got a new meaning without a version.
- **Fix:** that meaning begins with version 5.
- **Cost:** until `finalize`, the earlier bug stays.
- **Test:** `tests/faults/long/feed_cursor_repeats_copy_on_older_node.py`, which now mixes this release with 0.5.0.
