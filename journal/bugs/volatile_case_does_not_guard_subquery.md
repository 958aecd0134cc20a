# A volatile condition did not guard a subquery

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `22012` from a subquery in a `CASE` branch that no row reached, if the condition called `random()`.
- **Cause:** the condition is repeated to guard the subquery, which a volatile one cannot be.
- **Tried, and undone:** drawing such calls once in an earlier step. That [saved wrong rows](volatile_case_is_drawn_once_for_a_series.md), which is worse than an error.
- **Fix:** [the error waits until the result is read](subquery_fails_before_its_branch.md), so the condition need not be repeated.
- **Test:** `guards.slt` and `tests/faults/fixed/volatile_case_does_not_guard_subquery.py`.
