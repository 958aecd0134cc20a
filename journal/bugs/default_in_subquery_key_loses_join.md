# A default in a subquery's key kept it from becoming a join

- **Found by** a model that tested the fix for [guarded_subquery_makes_cross_join](guarded_subquery_makes_cross_join.md).
- **Showed:** `(SELECT price FROM plans p WHERE p.id = coalesce(u.plan, (SELECT ..)))` did not finish.
- **Cause:** the default was a column beside `plans`, so the operand read both sides and was no key.
- **Fix:** a subquery that reads no row, and whose guard reads only the outer row, moves to the outer side.
- **Test:** `tests/faults/fixed/default_in_subquery_key_loses_join.py` and `tests/clients/test_differential_branches.py`.
