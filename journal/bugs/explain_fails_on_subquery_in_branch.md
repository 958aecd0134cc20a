# EXPLAIN failed on a subquery in a branch

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `42P02` for `EXPLAIN SELECT coalesce(p, (SELECT max(id) + 1 FROM t)) FROM t`, since such subqueries are tried first.
- **Cause:** `EXPLAIN` left no room for the parameters that stages add.
- **Fix:** they are NULL there.
- **Test:** `unreached_subqueries.slt`.
