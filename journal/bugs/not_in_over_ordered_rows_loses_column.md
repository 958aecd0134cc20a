# `NOT IN` over ordered rows lost a column

- **Found by** a model that tested generated queries against PostgreSQL.
- **Showed:** `XX000` from `NOT IN (SELECT x FROM (VALUES ..) v (x) WHERE x < 2 OR x IN (SELECT ..))`.
- **Cause:** the list is planned twice with the same columns, to be searched and to be counted. The subquery in its branch became a plain join in one copy, and stayed
  guarded in the other to keep the order. The test for its error was dropped from both, and with that the guarded join.
- **Fix:** the test stays while any guarded join gives that error.
- **Test:** `tests/faults/fixed/not_in_over_ordered_rows_loses_column.py` and `tests/clients/test_differential_branches.py`.
