# A subquery in a branch lost its declared scale

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** a column made from `coalesce(x, (SELECT x ..))` was a plain `numeric`, and did not round later writes.
- **Cause:** the `CASE` that raises a delayed error was taken for one with an undeclared branch.
- **Fix:** only its result counts.
- **Test:** `unreached_subqueries.slt`.
