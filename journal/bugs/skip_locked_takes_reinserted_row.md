# `SKIP LOCKED` took a reinserted row

- **Found by** a model that tested row locks at READ COMMITTED.
- **Showed:** a cursor over orders without lines gave a new order that had a line.
- **Cause:** a lock that skips ignored what its grants said of replaced rows, since they do not say which row it is.
- **Fix:** if a leased row is newer than its snapshot, it asks the owners key by key (`KeyWrites`), and passes over those that are others.
  An owner cannot tell after a change of a primary key, a failure, or before `finalize`. A statement that reads other rows too then starts again, and its cursor fails with `40001`.
- **Rejected:** always starting again would never let a queue rest whose workers change its keys.
- **Cost:** a round for a batch with such a row.
- **Test:** `tests/faults/fixed/skip_locked_takes_reinserted_row.py`, and `changed_under_waiters.story`.
