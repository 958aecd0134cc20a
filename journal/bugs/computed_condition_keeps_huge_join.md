# A computed condition kept a huge join

- **Found by** a model that tested the fix of [cast_in_subquery_test_shows_hidden_value](cast_in_subquery_test_shows_hidden_value.md), which brought it in.
- **Showed:** `a.id + 1 IN (SELECT ..)` over a self-join took over 10 s, and not 0.1.
- **Cause:** any condition that may fail kept joins from being reordered.
- **Fix:** all are reordered again. Only a subquery's one value is joined first, to the one table that is tested against it.
- **Cost:** A test against a subquery that spans two tables does not shield them from a later condition's error.
- **Test:** `tests/faults/fixed/computed_condition_keeps_huge_join.py`.
