# A `CHECK` could take the name of a `NOT NULL` constraint

- **Found by** a model that tested earlier changes.
- **Showed:** `ADD CONSTRAINT needed CHECK ..` was accepted after `CONSTRAINT needed NOT NULL`, where PostgreSQL 18 gives `42710`.
- **Cause:** the catalog did not hold such names.
- **Fix:** a table's definition is followed by its `Labels`, which have them, and backups repeat them. All kinds of constraint share one check of a new name.
  `DROP CONSTRAINT` and `RENAME CONSTRAINT` find a `NOT NULL` too.
- **Limits:** 0.1.0 and 0.2.0 kept no such name, so their tables have none. A `NOT NULL` that is not given a name has none either, as in PostgreSQL 17,
  and `pg_constraint` lists no `NOT NULL`.
- **Test:** `rejected.slt`, `tests/clients/test_backup.py`, and `tests/faults/fixed/check_takes_name_of_not_null.py`.
