# A volatile condition does not guard a subquery (open)

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `22012` from a subquery in a `CASE` branch that no row reached, if the condition called `random()`.
- **Cause:** the condition is repeated to guard the subquery, which a volatile one cannot be.
- **Tried, and undone:** drawing such calls once in an earlier step. That [saved wrong rows](volatile_case_is_drawn_once_for_a_series.md), which is worse than an error.
- **Test:** `tests/faults/open/volatile_case_does_not_guard_subquery.py`.
