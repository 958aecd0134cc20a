# `pg_trigger_depth()` did not count cascades

- **Found by** a model that tested functions and triggers.
- **Showed:** a trigger with `WHEN (pg_trigger_depth() = 0)` fired for a cascade's rows.
- **Cause:** only the call of a trigger's function raised the depth.
- **Fix:** the action of a foreign key raises it too.
- **Cost:** none.
- **Test:** `trigger_depth_is_too_low_in_cascade.py`.
