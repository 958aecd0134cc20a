# A subquery misses its row's `set_config` (open)

This is what the fix in [subquery_runs_before_set_config](subquery_runs_before_set_config.md) left. That file says who found it, what causes it and why it stays.

- **Test:** `tests/faults/open/subquery_misses_set_config_of_its_row.py`.
