# A waiter took a row that was reinserted in one ride

- **Found by** a model that tested row locks at READ COMMITTED.
- **Showed:** a clean-up of empty orders deleted a new one that had a line.
- **Cause:** a lone `DELETE` and a lone `INSERT` that queue for one key share a record, which has only the last version. So the owner knew of no delete.
- **Fix:** such a ride counts as a [refill](waiter_takes_reinserted_row.md).
- **Cost:** none.
- **Test:** `tests/faults/fixed/waiter_takes_row_reinserted_in_one_ride.py`.
