# A waiter took rows that were reinserted just before it began

- **Found by** a model that tested row locks at READ COMMITTED.
- **Showed:** an `UPDATE` changed two of the four rows that another transaction had put in place of two.
- **Cause:** a lock takes its candidates to show all writes from before its statement began. A short lookup had no snapshot, and so lacked those that were still being saved.
- **Fix:** a lookup of a lock's candidates always has a snapshot. That also covers changed keys, and a delete whose key is filled later.
- **Rejected:** starting again whenever a key has changed would fail more cursors, and still miss such a delete.
- **Cost:** a round for a short write or locking read that is not leased outright, unless it goes by an index or claims rows with `SKIP LOCKED`.
- **Test:** `tests/faults/fixed/waiter_takes_rows_reinserted_just_before_it.py`.
