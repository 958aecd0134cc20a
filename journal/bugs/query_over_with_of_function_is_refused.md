# A subquery over a function's `WITH` query was refused in a branch

- **Found by** a model that tested the fixes to functions.
- **Showed:** `(SELECT id FROM me)` gave `0A000` after `OR` in an outer join's condition or a correlated subquery. 0.6.0 answered.
- **Cause:** the subquery had become a late call, which the engine cannot make.
- **Fix:** a statement that is left with such a call is bound again, with the `WITH` query as a stage that runs first. If that writes, and nothing else is sure to read it, a trial of the query must show that a row comes to the branch.
- **Cost:** such a statement is bound twice, and a trial reads its tables once more.
- **Test:** `query_over_with_of_function_is_refused.py`, `tests/clients/test_call_order.py`.
