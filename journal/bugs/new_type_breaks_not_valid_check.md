# A new type broke a check that was not valid

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** after `ALTER COLUMN TYPE` every write failed with `42883`.
- **Cause:** checks were bound only to test old rows, which skips those.
- **Fix:** all are bound.
- **Cost:** None.
- **Test:** `tests/faults/fixed/new_type_breaks_not_valid_check.py`.
