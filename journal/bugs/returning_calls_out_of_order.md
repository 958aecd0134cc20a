# Calls in RETURNING ran out of order

- **Found by** a model that tested the fixes to sessions.
- **Showed:** beside a subquery, `nextval` missed an earlier `setval` of its row.
- **Cause:** the fix for `returning_currval_still_last` moved some of a row's calls ahead of the others.
- **Fix:** all of them move, or none does. If one needs a subquery's value, they run after the whole write, so `currval` then misses the draws of column defaults for its own row.
- **Test:** `tests/faults/fixed/returning_calls_out_of_order.py`.
