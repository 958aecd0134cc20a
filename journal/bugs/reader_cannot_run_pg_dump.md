# A role that could only read could not run `pg_dump`

- **Found by** a model that read the code and the manual.
- **Showed:** `42501` at its `LOCK TABLE`.
- **Cause:** `ACCESS SHARE` needs `UPDATE`, so that a reader cannot hold up a change.
- **Fix:** in a read-only REPEATABLE READ transaction, `SELECT` is enough, and nothing is locked. The snapshot shows the table as it was, or fails.
- **Cost:** such a dump can fail with `40001` beside a migration.
- **Test:** `test_a_role_that_may_only_read_can_dump` in `tests/clients/test_pg_dump.py`.
