# A `FETCH` read a row of a lost lease

- **Found by** a model that tested cursors under leases.
- **Showed:** it returned a job as waiting, which a successor had finished.
- **Cause:** a cursor compared only new leases, and never asked whether one had ended.
- **Fix:** each `FETCH` checks the leases that the cursor was read under, and later ones on keys that it may read, until they are released.
- **Cost:** a round for each `FETCH` under such leases, which names them all.
- **Test:** `tests/faults/fixed/fetch_reads_row_of_lost_lease.py`, and `cursors_and_leases.story`.
