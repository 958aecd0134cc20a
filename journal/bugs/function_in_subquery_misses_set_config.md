# A function in a subquery missed `set_config`

- **Found by** a model that tested functions and triggers.
- **Showed:** `SELECT set_config(..), (SELECT .. WHERE owner = tenant())` gave the previous tenant's rows.
- **Cause:** only built-in calls counted as setting or reading a setting, and the subquery ran first.
- **Fix:** such a subquery runs when its value is asked for. A correlated one cannot, so `set_config` and functions refuse to change a setting that it uses.
  A stable call that runs once follows the volatile ones in `FROM`.
- **Cost:** none.
- **Test:** `function_in_subquery_misses_set_config.py`, `correlated_subquery_misses_functions_setting.py`.
