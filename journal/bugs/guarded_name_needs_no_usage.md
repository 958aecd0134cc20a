# A guarded name needs no `USAGE` (open)

- **Found by** the model that fixed [name_from_a_row_needs_no_usage](name_from_a_row_needs_no_usage.md), of which this is the rest.
- **Shows:** beneath or beside a condition, a join or a limit, a name from a row is not checked. It tells nothing that `pg_class` does not.
- **Cause:** a check there would fail on rows that PostgreSQL leaves out first.
- **A fix** needs conditions that call the session to move beneath joins and subqueries.
- **Test:** `tests/faults/open/guarded_name_needs_no_usage.py`.
