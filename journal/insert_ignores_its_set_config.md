# An `INSERT` ignores its own `set_config` (open)

- **Found by** a model that tested the fix in [set_config_misses_its_statement](set_config_misses_its_statement.md).
- **Shows:** an insert of two rows cast a constant by the time zone from before its `set_config`.
- **Cause:** probably that constants are computed before any call.
- **No fix was tried.**
- **Test:** `tests/faults/open/insert_ignores_its_set_config.py`.
