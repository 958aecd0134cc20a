# Trying a subquery first failed queries that were sound

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** errors from rows past the one that settles an `EXISTS`, and errors and long runs for a query without rows.
- **Cause:** each subquery in a branch was run apart before its query, and errors about names were not held back.
- **Fix:** the query runs first, and again with the trials only if it fails with such an error. Class 42 is held back too.
- **Cost:** a query with such a subquery that does fail runs twice. Trials still come first, with their faults, in a cursor, beside a union or recursion, and beside a stage that locks, writes or acts. Within a subquery that runs for each row, an unreached one fails again if rows have been sent by then, as `SELECT (SELECT coalesce(g, (SELECT max(s::int) FROM bad)) FROM generate_series(29990, a.id) g LIMIT 1) FROM big a` does over 30,000 rows. No test shows that: the query is too slow for one.
- **Test:** `unreached_subqueries.slt`.
