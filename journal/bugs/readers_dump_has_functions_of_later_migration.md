# A reader's dump had a later migration's functions

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** `pg_dump` by a role that is no superuser had old tables and new functions. No release had this.
- **Cause:** a snapshot took routines from the latest catalog.
- **Fix:** [it keeps its own](../execute-right.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/readers_dump_has_functions_of_later_migration.py`.
