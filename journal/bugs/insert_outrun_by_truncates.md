# Frequent TRUNCATEs made an INSERT .. SELECT fail

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** `40001` beside several `TRUNCATE`s of its table a second.
- **Cause:** it read its source before it leased anything in its table, so each of its ten tries could be overtaken.
- **Fix:** after the first such try, an insert or lone statement shares its table's empty key before it reads. A try that met a new catalog is not counted.
- **Cost:** changes to the table wait for such a statement, as in PostgreSQL.
- **Test:** `tests/faults/fixed/insert_outrun_by_truncates.py`.
