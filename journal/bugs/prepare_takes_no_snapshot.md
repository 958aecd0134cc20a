# PREPARE took no snapshot

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** a REPEATABLE READ block that began with `PREPARE`, `ANALYZE`, `DEALLOCATE` or `CLOSE` saw what was committed after it.
- **Cause:** only statements with a plan, and changes of definition, counted as the first.
- **Fix:** those four count. The protocol's Parse does not, unlike in PostgreSQL: the snapshot of a statement that acquires a lease must come after the grant. Nor do the commands that are accepted and do nothing, since they read nothing.
- **Test:** `test_which_statements_take_the_snapshot` in `tests/clients/test_differential_sessions.py`.
