# A list behind OR exhausts the gateway

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `kind = 1 OR id IN (SELECT parent FROM t WHERE kind + 1 > 2)` over a million rows takes seconds, and of eight at once on small nodes most fail with 53200.
- **Cause:** a subquery that computes anything may fail, so it stays a guarded join, and the whole table passes through the gateway.
- **Not fixed,** and not attempted. The list would have to be made once, with its error as a value, and then be joined plainly.
- **Test:** `tests/faults/open/list_behind_or_exhausts_gateway.py`.
