# A stable call saw the setting of a later function

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** `SELECT * FROM reader(), setter(2)` gave the new setting twice. No release had this.
- **Cause:** every stable call that runs once was put after the volatile ones, also an earlier item of `FROM`.
- **Fix:** only one that was taken out of an expression is.
- **Cost:** none.
- **Test:** `stable_call_sees_later_functions_setting.py`, `tests/clients/test_call_order.py`.
