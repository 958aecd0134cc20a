# `ROLLBACK TO` hid a job from other workers

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** a job that was claimed behind a savepoint stayed leased until the transaction ended.
- **Cause:** only writes were undone.
- **Fix:** `GiveUp` ends the leases whose tokens are later than the savepoint, and the gateway undoes its record of them. The request names a range of tokens, so a late
  copy harms no later lease. If it fails, no savepoint can revive the transaction.
- **Cost:** a round. A transaction keeps its leases if it is SERIALIZABLE, has loaded, or has changed a definition.
- **Test:** `tests/faults/fixed/rollback_to_savepoint_hides_job_from_workers.py`, and `savepoints.story`.
