# Errors had no fields for their constraint

- **Found by** a model that tested clients and drivers.
- **Showed:** after `23505`, `23502` and `23514`, a driver's `constraint_name`, `table_name`, `column_name` and `schema_name` were empty.
- **Cause:** `Error` had no place for them.
- **Fix:** `Error::broken`. Owners save errors in the tablet log, so it is not serialized. The client's node adds it to an owner's error from the plan that it sent.
- **Test:** `tests/clients/test_differential_errors.py`.
