# A write passed a change to a table that it only read

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** `INSERT .. SELECT` copied the rows from before an open `TRUNCATE`, `ALTER TABLE` or `DROP TABLE`. PostgreSQL waits, and copies the new ones.
- **Cause:** only `LOCK TABLE` barred a table's readers.
- **Fix:** those statements and `DROP INDEX` do too. `CREATE INDEX`, `REINDEX` and a bulk load do not, as in PostgreSQL.
- **Cost:** one more round for each table that they change.
- **Test:** `table_locks.story`, and `tests/faults/fixed/insert_select_passes_truncate.py`.
