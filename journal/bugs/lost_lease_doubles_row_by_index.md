# After a lost lease, an index gave a row twice

- **Found by** a model that tested the core, with a checker of clients' records.
- **Showed:** a transaction changed an indexed column, stalled and lost its lease. A read by that index then gave its row twice, or for the successor's value. Only the commit failed.
- **Cause:** its unsaved entries were laid over an index that the successor had changed.
- **Fix:** after a read by index in a table where it has leases or writes, the owners vouch for its leases. That also covers entries of a unique index that its own would hide. It costs such reads one round.
- **Test:** `tests/faults/fixed/lost_lease_doubles_row_by_index.py`.
