# At `SERIALIZABLE`, a locking subquery waits in spite of `NOWAIT` (open)

- **Found by** comparing locking subqueries with PostgreSQL 18 at each level. 0.3.0 waits too.
- **Likely cause,** from reading: a stage that shares its statement's snapshot reads its rows before it locks them, and a serializable read waits for a shared lease.
- **No fix was tried.**
- **Test:** `tests/faults/open/serializable_subquery_ignores_nowait.py`.
