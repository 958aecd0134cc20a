# A write refused a stable function in a branch's subquery

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** `0A000` for `SET x = coalesce(x, (SELECT f()))`, where `f` is plain SQL that wraps a stable function.
- **Cause:** the wrapper is inlined, and only a subquery with a volatile call ran when it was first needed. Any other in a branch goes to the engine, which makes no calls.
- **Fix:** a statement that would be refused is bound once more, with subqueries of stable calls run that way too.
- **Cost:** one more binding, only for such a statement.
- **Test:** `wrapper_in_branch_of_write_is_refused.py`, `tests/clients/test_call_order.py`.
