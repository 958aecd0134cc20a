# An undone table lent its OID to the next

- **Found by** a model that tested the fixes to sessions.
- **Showed:** JDBC described the next table's columns as the undone one's, so `updateRow` wrote the wrong column.
- **Cause:** results had begun to name their tables, and drivers remember those numbers.
- **Fix:** a transaction that has changed a definition names no table in its results.
- **Test:** `tests/faults/fixed/undone_table_lends_its_oid.py`.
