# A join's key showed a hidden value

- **Found by** a model that tested rights.
- **Showed:** `v::int IN (SELECT ..)` printed a value that the view's subquery hides.
- **Cause:** joins were reordered, and semi joins sunk, past the join that tests the view's subquery.
- **Fix:** that join is made first, if a condition that may fail reads those rows.
- **Cost:** See [computed_condition_keeps_huge_join](computed_condition_keeps_huge_join.md).
- **Test:** `tests/faults/fixed/cast_in_subquery_test_shows_hidden_value.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
