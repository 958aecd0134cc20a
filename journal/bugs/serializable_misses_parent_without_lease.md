# At SERIALIZABLE, a missing parent could be inserted meanwhile

- **Found by** a model that tested isolation levels.
- **Showed:** a transaction went on from `23503` by a savepoint, and committed in no serial order.
- **Cause:** a shared key does not keep an insert out, and `VALIDATE CONSTRAINT` leased nothing.
- **Fix:** behind a savepoint at that level, the check reads the missing key like any query, and `VALIDATE CONSTRAINT` shares its tables.
- **Cost:** a round before that error. Such a validation holds up writers.
- **Test:** `tests/faults/fixed/serializable_misses_parent_without_lease.py`, and `savepoints.story`.
