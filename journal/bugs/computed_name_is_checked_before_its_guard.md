# A computed name was checked before its guard

- **Found by** a model that tested the fix in [computed_name_needs_no_usage](computed_name_needs_no_usage.md).
- **Showed:** `42501` for a catalog query that left out closed schemas by `has_schema_privilege`.
- **Cause:** a condition that calls the session never moves beneath a join or a subquery's list.
- **Fix:** a name that is made of a row's columns is not checked.
- **Cost:** [such a name needs no right](name_from_a_row_needs_no_usage.md). It tells nothing that `pg_class` and an `oid` do not.
- **Test:** `tests/faults/fixed/computed_name_is_checked_before_its_guard.py`.
