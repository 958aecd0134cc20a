# A subquery missed its row's `set_config`

- **Showed:** the old setting, in the forms that [subquery_runs_before_set_config](subquery_runs_before_set_config.md) left. In `RETURNING`, the last row's.
- **Fix** (`query/src/bind/steps/missed.rs`): these fail with `0A000`. The binder gives the call the names of the settings that later subqueries use,
  and the call refuses to change one. `RETURNING` makes its calls before its subqueries, so there each is made again afterwards, and refuses if its
  row's value is not the one that they saw.
- **Rejected:** refusing by form alone. That would refuse a call that changes nothing, or changes another setting, and those always gave the right answer.
- **Test:** `tests/faults/fixed/subquery_misses_set_config_of_its_row.py` and `tests/clients/test_differential_settings.py`.
