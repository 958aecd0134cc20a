# A scalar subquery inside one over a list failed with `XX000`

- **Found by** a model that compared random queries with PostgreSQL 18. No release has it.
- **Showed:** `ARRAY(SELECT x FROM unnest(sizes) x WHERE x > (SELECT v FROM settings WHERE id = 1))` made an operator panic.
- **Cause:** `operator/choices.rs` replaced the whole plan of a guarded join by held rows, and its guard was lost with it.
- **Fix:** it holds only within the subquery that the guarded join runs.
- **Test:** `tests/faults/fixed/setting_inside_list_subquery_panics.py`.
