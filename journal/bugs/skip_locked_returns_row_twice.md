# SKIP LOCKED returned a row twice

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** a claim in the order of an index returned a row at both its old and its new place, if it moved and left the cache while the statement ran.
- **Cause:** the first page of entries has no snapshot, and later pages leave out only the same entries. The owner refuses an old entry by comparing it with its row, but does not fetch a cold row for that.
- **Fix:** such a claim remembers the keys that have reached its lock.
- **Test:** `tests/faults/fixed/skip_locked_returns_row_twice.py`.
