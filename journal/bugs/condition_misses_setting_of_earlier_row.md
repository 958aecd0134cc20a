# A write's condition missed the setting of an earlier row

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** an `UPDATE` whose `SET` called `set_config` wrote rows that its `WHERE` function should have rejected.
- **Cause:** rows are tested ahead while the function only computes, and reading a setting counts as computing.
- **Fix:** a write that changes a setting in `SET` or `RETURNING` tests no row ahead.
- **Cost:** such a write takes a round for each row.
- **Test:** `condition_misses_setting_of_earlier_row.py`, `tests/clients/test_call_order.py`.
