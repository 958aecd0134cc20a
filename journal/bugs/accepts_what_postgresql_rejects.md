# Statements that PostgreSQL rejects were accepted

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `COPY` of a view, a column named `xmax`, two `NOT NULL` constraints of one name, a recursion that changes a declared length, `VACUUM` in a block,
  a collation on an integer column, and a replaced view with another collation.
- **Cause:** each check was missing, and the catalog held no collations, since all sort alike here.
- **Fix:** all are rejected. A restore still takes such columns, and an older view keeps its recursion. A table's `Labels` have its columns' collations, and
  backups repeat them. A view's are derived from its old and its new query when it is replaced.
- **Limits:** a replacement is refused only if both collations are known, since it may otherwise be valid. They are not for a column of 0.1.0, 0.2.0 or
  `CREATE TABLE AS`, nor for the result of an aggregate, a window or a recursion. Nor for an old output that takes its collation from no column and no clause, since 0.1.0's views have lost their clauses.
- **Test:** `rejected.slt`, `tests/clients/test_backup.py`, and `tests/faults/fixed/accepts_what_postgresql_rejects.py`.
