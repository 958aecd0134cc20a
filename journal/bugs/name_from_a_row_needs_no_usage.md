# A name from a row needed no `USAGE`

- **Found by** a model that tested rights.
- **Showed:** `SELECT to_regclass(name) FROM names` answered for a closed schema.
- **Cause:** no such name was checked, since some are [computed before their guard](computed_name_is_checked_before_its_guard.md).
- **Fix:** it is checked wherever nothing later can leave its row out (`query/src/bind/guarded_names.rs`).
- **Cost:** none. [The other places](guarded_name_needs_no_usage.md) stay unchecked.
- **Test:** `tests/faults/fixed/name_from_a_row_needs_no_usage.py`, `tests/clients/test_differential_conversions.py`.
