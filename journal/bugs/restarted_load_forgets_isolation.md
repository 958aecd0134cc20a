# A load that leased its keys again fell to READ COMMITTED

- **Found by** a model that tested isolation levels.
- **Showed:** the statements behind a large `COPY` in a SERIALIZABLE pipeline read without leases, and lost an update.
- **Cause:** `start_commit_again` made a new transaction, and kept only the loads.
- **Fix:** it replaces only the leases and their holder. Leaving those leases to the commit was tried first, but then a pipeline hears of a
  taken key too late.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restarted_load_forgets_isolation.py`.
