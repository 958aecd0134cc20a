# An `INSERT` ignored its own `set_config`

- **Found by** a model that tested the fix in [set_config_misses_its_statement](set_config_misses_its_statement.md).
- **Showed:** an insert cast a constant by the time zone from before its `set_config`, or cast all rows by the last row's zone.
- **Cause:** a row's constants are computed first, by the settings at the statement's start, and a batch of rows is read before any is cast.
- **Fix:** an insert that calls `set_config` goes row by row, and computes each row from left to right by the present settings.
- **Cost:** such an insert writes one row at a time.
- **Test:** `tests/faults/fixed/insert_ignores_its_set_config.py`; `test_an_insert_casts_by_its_set_config` in `tests/clients/test_differential_settings.py`.
