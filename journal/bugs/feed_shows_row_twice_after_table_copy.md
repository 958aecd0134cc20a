# A feed showed a row twice after its table's copy

- **Found by** a model that tested change feeds.
- **Showed:** values that were never committed.
- **Cause:** the copy and the transaction's later writes were sent one after the other.
- **Fix:** they are merged by key. `feed_joins_writes_to_large_copy.py` resumes in the middle of that.
- **Cost:** none.
- **Test:** `tests/faults/fixed/feed_shows_row_twice_after_table_copy.py`.
