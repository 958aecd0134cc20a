# A join's key showed a hidden value

- **Found by** a model that tested rights.
- **Showed:** `v::int IN (SELECT ..)` printed a value that the view's subquery hides.
- **Cause:** joins were reordered, and semi joins sunk, past the join that tests the view's subquery.
- **Fix:** neither happens if a condition that may fail reads those rows.
- **Cost:** Such joins keep their written order.
- **Test:** `tests/faults/fixed/cast_in_subquery_test_shows_hidden_value.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
