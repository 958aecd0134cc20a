# An index with the name of a check failed a restore

- **Found by** a model that tested restores.
- **Showed:** a backup of 0.1.0 failed with `42710` at `CREATE UNIQUE INDEX`, since a check of that table had the same name. `ALTER INDEX .. RENAME` refused such a name too.
- **Cause:** every index's name was checked as a constraint's. 0.1.0's backups make the checks first.
- **Fix:** only a key's is, and not in a restore. `ALTER INDEX` and `RENAME CONSTRAINT` each find their own of the two, so the second no longer renames a plain index.
  A key that is given no name avoids those of other constraints.
- **Test:** `rejected.slt`, and `tests/faults/long/index_named_as_a_check_fails_restore.py`.
