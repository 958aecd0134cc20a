# A name in a parameter needed no `USAGE`

- **Found by** a model that tested rights.
- **Showed:** `$1::regclass`, `to_regclass('s.' || $1)` and the like told what a closed schema holds.
- **Cause:** only literals were checked, when their statement was bound.
- **Fix:** any other text is checked when it is computed (`reflect/src/usage.rs`). Checking every look-up would also refuse a stored view's constants, and `oid::regclass`
  as an argument, which both arrive as names.
- **Cost:** none. A name from a row [is not checked](computed_name_is_checked_before_its_guard.md).
- **Test:** `tests/clients/test_differential_conversions.py`.
