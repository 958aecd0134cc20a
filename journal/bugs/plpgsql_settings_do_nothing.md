# The settings of PL/pgSQL did nothing

- **Found by** a model that tested functions and triggers.
- **Showed:** with `plpgsql.extra_errors = 'too_many_rows'`, `SELECT .. INTO` took the first of two rows.
- **Cause:** they were taken for an application's own.
- **Fix:** a body follows `extra_errors`, `extra_warnings`, `check_asserts` and `variable_conflict`. Refusing them would have stopped the functions that 0.6.0 saved with one.
- **Cost:** a lookup of a setting for each call and each `INTO`.
- **Test:** `plpgsql_settings_do_nothing.py`, `plpgsql_settings` in `tests/clients/test_stored_calls.py`.
