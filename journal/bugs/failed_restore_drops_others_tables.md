# A failed restore dropped others' tables

- **Found by** a model that tested restores.
- **Showed:** a table that a client had made in a restored schema was gone after Ctrl-C.
- **Cause:** the restore drops its schemas, types and databases with all that depends on them.
- **Fix:** it commits that only if no other table has lost a column. Otherwise it leaves its unfinished tables, and says why.
- **Cost:** The operator then drops those. For other objects, see [failed_restore_drops_others_objects](failed_restore_drops_others_objects.md).
- **Test:** `tests/faults/fixed/failed_restore_drops_others_tables.py`.
