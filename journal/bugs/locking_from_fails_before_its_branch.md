# A lock in `FROM` or `WITH` failed before its branch

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `22P02` from `CASE WHEN id < 0 THEN (SELECT max(a) FROM (SELECT s::int AS a FROM t FOR UPDATE) z) END`.
- **Cause:** only a stage that makes a parameter kept its error.
- **Fix:** one that gives rows keeps it too, unless it writes or acts, and whatever reads the rows meets it.
- **Test:** `tests/faults/fixed/locking_from_fails_before_its_branch.py` and `unreached_subqueries.slt`.
