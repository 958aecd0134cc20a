# An inlined volatile function read old rows

- **Found by** a model that tested functions and triggers.
- **Showed:** `SET number = next_number()` gave three rows one number.
- **Cause:** the stable function that its body called ran at the outer statement's snapshot.
- **Fix:** such a function is inlined only in a statement that neither writes, leases nor acts: see [inlining](../inlining.md). The first fix never inlined it,
  and a tester showed that views of 0.6.0 then failed, since subqueries and outer joins refuse calls.
- **Cost:** any other statement is bound twice, and calls the function row by row. [A later fix](wrapper_of_stable_function_is_refused_in_subquery.md) covers the places that take no call.
- **Test:** `inlined_volatile_function_reads_old_rows.py`, and `undeclared_volatility` in `tests/clients/test_stored_calls.py`.
