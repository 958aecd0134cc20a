# At `SERIALIZABLE`, a locking subquery waited in spite of `NOWAIT`

- **Found by** comparing locking subqueries with PostgreSQL 18 at each level.
- **Showed:** it waited for its row until its timeout.
- **Cause:** a lock that does not name its keys first reads, and a SERIALIZABLE read waits for a shared lease.
- **Fix:** a statement's reads do not wait in the tables that it locks with `NOWAIT`.
- **Cost:** it gets `55P03` also for a held row that it only scans.
- **Test:** `tests/faults/fixed/serializable_subquery_ignores_nowait.py`.
