# A first statement that failed left REPEATABLE READ without a snapshot

- **Found by** a model that tested isolation levels.
- **Showed:** after `ROLLBACK TO`, the block saw what others had committed since the error.
- **Cause:** the snapshot was fixed only after a success.
- **Fix:** behind a savepoint, it is also fixed before the error of a query is sent, even one that could not be planned. A timeout or an
  outage tells of no row, and does not wait for one.
- **Cost:** none otherwise.
- **Test:** `tests/faults/fixed/failed_first_statement_takes_no_snapshot.py`, and `savepoints.story`.
