# A snapshot broke on a function in a new schema

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** `XX000` from a view that called it. No release had this.
- **Cause:** a snapshot took routines from the latest catalog.
- **Fix:** [it keeps its own](../execute-right.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/snapshot_breaks_on_function_moved_to_new_schema.py`.
