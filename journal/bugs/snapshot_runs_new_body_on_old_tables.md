# A snapshot ran a new body on old tables

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** `42P01` for a table that came with the body. No release had this.
- **Cause:** a snapshot took routines from the latest catalog.
- **Fix:** [it keeps its own](../execute-right.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/snapshot_runs_new_body_on_old_tables.py`.
