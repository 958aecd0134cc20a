# An unreached `random(5, 1)` failed its statement

- **Found by** a model that tested the fix for [volatile_case_does_not_guard_subquery](volatile_case_does_not_guard_subquery.md).
- **Showed:** `22023` from a call in a branch that no row reached.
- **Cause:** that fix drew the call early, outside its own branch.
- **Fix:** it is undone.
- **Test:** `tests/faults/fixed/unreached_random_fails_its_statement.py`.
