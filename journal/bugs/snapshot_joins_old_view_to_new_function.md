# A snapshot joined an old view to a new function

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** a factor that a migration had moved from a view into a function was applied twice. No release had this.
- **Cause:** a snapshot took routines from the latest catalog.
- **Fix:** [it keeps its own](../execute-right.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/snapshot_joins_old_view_to_new_function.py`.
