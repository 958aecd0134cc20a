# A guarded literal name needs `USAGE` (open)

- **Found by** a model that tested rights.
- **Shows:** `42501` for `to_regclass('shut.s')` behind `has_schema_privilege`. PostgreSQL and 0.4.0 give NULL.
- **Cause:** `check_names_in_literals` checks it when the statement is bound. A check at each call would also reach stored views.
- **No fix was tried.**
- **Test:** `tests/faults/open/guarded_literal_name_needs_usage.py`.
