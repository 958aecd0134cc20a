# `SKIP LOCKED` took a reinserted row

- **Found by** a model that tested row locks at READ COMMITTED.
- **Showed:** a cursor over orders without lines gave a new order that had a line.
- **Cause:** a lock that skips ignored what its grants said of replaced rows, since they do not say which row it is.
- **Fix:** if it also reads other rows, and a leased row is newer than its snapshot, it asks the owners key by key (`KeyWrites`). If one may have been inserted again, it starts again, and its cursor fails with `40001`. That starts at `finalize`.
- **Tried, and undone:** passing over such a row. Owners know only an upper bound, so [free rows went missing](skip_locked_misses_row_reinserted_before_it.md).
- **Rejected:** always starting again would never let a queue rest whose workers change its keys.
- **Cost:** a round for a batch with such a row.
- **Test:** `tests/faults/fixed/skip_locked_takes_reinserted_row.py`, and `changed_under_waiters.story`.
