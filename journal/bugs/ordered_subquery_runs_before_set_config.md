# Under `ORDER BY` a key, a subquery ran before its `set_config`

- **Found by** a model that tested the fix in [subquery_runs_before_set_config](subquery_runs_before_set_config.md).
- **Showed:** the subquery used the old time zone.
- **Cause:** every order was taken for a sort, under which PostgreSQL too runs the subquery first.
- **Fix:** if the key or an index of its one table gives the order, the list is treated as one without an order.
- **Cost:** with `LIMIT` or `FOR UPDATE`, a call that would be missed is [refused](subquery_misses_set_config_of_its_row.md), as it is without an order.
- **Test:** `tests/faults/fixed/ordered_subquery_runs_before_set_config.py` and `tests/clients/test_differential_settings.py`.
