# An `IN` list with an outer column compared by other types

- **Found by** a model that compared random queries with PostgreSQL 18. 0.2.0 does not have it.
- **Showed:** `real_column IN (outer_numeric, 5)` was false for 0.1, and true in PostgreSQL.
- **Cause:** any item with a column was compared by itself. PostgreSQL does so only for a column of the list's own query.
- **Fix:** an outer query's columns, uncorrelated subqueries and `count(*)` take the list's common type.
- **Test:** `tests/faults/fixed/in_list_with_outer_column_compares_otherwise.py`.
