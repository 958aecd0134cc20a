# A `BEFORE` trigger saw an old generated value

- **Found by** a model that tested functions and triggers.
- **Showed:** `NEW` had a generated column's old value, where PostgreSQL shows NULL.
- **Cause:** only the columns that follow the `SET` list were cleared.
- **Fix:** all are cleared before each `BEFORE UPDATE` trigger.
- **Cost:** none.
- **Test:** `before_trigger_sees_old_generated_value.py`.
