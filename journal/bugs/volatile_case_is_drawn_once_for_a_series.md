# A volatile condition was drawn once for a whole series

- **Found by** a model that tested the fix for [volatile_case_does_not_guard_subquery](volatile_case_does_not_guard_subquery.md).
- **Showed:** `INSERT .. SELECT generate_series(1, 200), CASE WHEN random() < .5 THEN (SELECT ..) ..` saved one value in every row.
- **Cause:** that fix drew the call before the series was expanded.
- **Fix:** it is undone.
- **Test:** `tests/faults/fixed/volatile_case_is_drawn_once_for_a_series.py`.
