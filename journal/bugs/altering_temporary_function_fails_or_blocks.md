# Altering a temporary function failed, or held up all definitions

- **Found by** a model that tested functions.
- **Showed:** `ALTER FUNCTION` and `COMMENT ON FUNCTION` gave `XX000` to a role with only a login. For others they, and `GRANT`, took the lease on the catalog.
- **Cause:** only the creation and the drop of a routine counted as private changes.
- **Fix:** all of them do.
- **Cost:** none.
- **Test:** `tests/faults/fixed/altering_temporary_function_fails_or_blocks.py`.
