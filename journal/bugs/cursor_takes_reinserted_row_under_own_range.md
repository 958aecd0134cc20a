# A cursor took a reinserted row under its own range lease

- **Found by** a model that tested row locks at READ COMMITTED.
- **Showed:** half of a transaction, once the cursor's own had locked a range over that key. So it was after `LOCK TABLE`.
- **Cause:** only the grant of a single key tells whether its row is another, and a key that is held already needs no grant.
- **Fix:** a lock that had leases in the table before [asks the owners](skip_locked_takes_reinserted_row.md), if a leased row is newer than its snapshot.
- **Cost:** a round for each batch from then on.
- **Test:** `tests/faults/fixed/cursor_takes_reinserted_row_under_own_range.py`, and `changed_under_waiters.story`.
