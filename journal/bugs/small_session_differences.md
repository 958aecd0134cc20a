# Four small differences within one session

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** `currval` was wrong in `SET` and above a subquery's `nextval`, a batch's rows lost `SET LOCAL TIME ZONE`, and `LOCK TABLE` was refused in a message of several statements.
- **Cause:** `SET` ran in the order written, each select list ran over a whole batch, a batch did not keep its settings past its commit, and `LOCK TABLE` asked for `BEGIN`.
- **Fix:** `SET` runs in the order of the columns, such lists go row by row, a batch commits as a lone statement does, and only a lone `LOCK TABLE` is refused.
- **Cost:** a round to the sequence for each row of such a query. `lastval()` in the `SELECT` of an insert still does not see that insert's earlier rows.
- **Test:** `tests/faults/fixed/small_session_differences.py`.
