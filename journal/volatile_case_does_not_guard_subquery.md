# A volatile condition did not guard a subquery

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `CASE WHEN id > 1 AND clock_timestamp() > .. THEN (SELECT 10 / (t.id - 1))` failed for a row that did not reach the branch.
- **Cause:** the guard is a copy of the condition, which would have drawn another value.
- **Fix:** a volatile call that reads no column is computed once beneath the expression, in `CASE` and `COALESCE`. One that reads the row, or acts as `nextval` does, still does not guard: computing it early could fail or draw for rows that never reach it.
- **Test:** `guards.slt`.
