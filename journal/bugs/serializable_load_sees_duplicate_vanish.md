# At SERIALIZABLE, the row of a load's `23505` could vanish

- **Found by** a model that tested isolation levels.
- **Showed:** a transaction saw a row both present and absent, and committed.
- **Cause:** loads and builds of indexes look for duplicates without leases.
- **Fix:** a load reads that row through its transaction before it fails. Behind a savepoint at that level, an index is built under the
  lease of its table.
- **Cost:** such a build holds up writers.
- **Test:** `tests/faults/fixed/serializable_load_sees_duplicate_vanish.py`, and `savepoints.story`.
