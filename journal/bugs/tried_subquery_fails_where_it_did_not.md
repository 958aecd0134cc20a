# Trying a subquery first failed queries that were sound

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** errors from rows past the one that settles an `EXISTS`, and errors and long runs for a query without rows.
- **Cause:** each subquery in a branch was run apart before its query, and errors about names were not held back.
- **Fix:** the query runs first, and again with the trials only if it fails with such an error. Class 42 is held back too.
- **Since replaced:** [there are no trials any more](subquery_fails_before_its_branch.md).
- **Test:** `unreached_subqueries.slt`.
