# A write passed LOCK TABLE on a table that it only read

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** `INSERT .. SELECT` copied the rows from before the holder's change. So did `UPDATE`, `DELETE` and `CREATE TABLE AS` with such a source.
- **Cause:** a statement met the lock only in tables where it leases. And owners could not tell `ACCESS EXCLUSIVE` from any other lease of all rows.
- **Fix:** that mode also claims a range that no row is in, at the table's first tablet. A write asks there for each table that it only reads. If the claim
  is held, it waits in line, where deadlocks are found, and then keeps nothing. Weaker modes do not hold it up, as in PostgreSQL.
- **Cost:** such a write takes one more round, and needs each source's first tablet. `LOCK TABLE` takes one more too.
- **Test:** `table_locks.story`, and `tests/faults/fixed/insert_select_passes_lock_table.py`.
