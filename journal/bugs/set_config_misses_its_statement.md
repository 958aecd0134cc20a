# set_config missed the rest of its statement

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** after `set_config('timezone', ..)`, later expressions of that statement used the old zone. So it was with the order of dates.
- **Cause:** both were copied when the statement began.
- **Fix:** the session computes by its present settings, and a query starts with them. An expression is computed anew after each call, so it remembers which settings held before its own.
- **Test:** `test_set_config_governs_the_rest_of_its_statement` in `tests/clients/test_differential_sessions.py`.
- **Later:** [subqueries in the same list](subquery_runs_before_set_config.md), and [the casts of an `INSERT`](insert_ignores_its_set_config.md).
