# A write refused a volatile wrapper of a stable function

- **Found by** a model that tested the fixes to functions.
- **Showed:** `0A000` in its `RETURNING`, correlated subqueries and outer joins. Elsewhere a wrapper in SQL saw the statement's earlier rows, where 0.6.0 and PostgreSQL inline it.
- **Cause:** no such wrapper was inlined in a statement that writes, and those places take no call.
- **Fix:** one in plain SQL is always inlined. Any other is called in `RETURNING`, and inlined if the statement would be refused otherwise. It then fails only if the function has read a table of which the statement writes several rows.
- **Cost:** such a statement is bound twice.
- **Test:** `wrapper_of_stable_function_is_refused_in_subquery.py`, `tests/clients/test_call_order.py`.
