# A write that found no row passed LOCK TABLE

- **Found by** a model that tested the fix in [write_behind_lock_table.md](write_behind_lock_table.md).
- **Showed:** an `UPDATE` that found no row at its snapshot did not wait for the lock, and missed the row that the holder had inserted. So did
  `DELETE`, `INSERT .. SELECT` and `FOR UPDATE`.
- **Cause:** a statement met the lock only by leasing a row.
- **Fix:** one that ends with no lease in its table shares the empty key, which no row has, and starts again if a lock has ended meanwhile.
  The holder of a `SHARE` lock takes that key exclusively before it writes.
- **Cost:** such a statement takes a lease round and a last check, and holds up `LOCK TABLE` and changes to the table until its transaction
  ends, as in PostgreSQL. A statement by key, or with `NOWAIT` or `SKIP LOCKED`, costs what it did.
- **Test:** `table_locks.story`, and `write_of_no_rows_passes_lock_table.py`.
