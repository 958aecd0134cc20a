# Statements that PostgreSQL rejects were accepted

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `COPY` of a view, a column named `xmax`, two `NOT NULL` constraints of one name, a recursion that changes a declared length, `VACUUM` in a block, and a replaced view with another collation.
- **Cause:** each check was missing.
- **Fix:** all but the last are rejected. A restore still takes such columns, and an older view keeps its recursion.
- **Test:** `rejected.slt`.
- **What is left:** the catalog holds neither collations, which all sort alike here, nor the names of `NOT NULL` constraints. So such a name is checked only within one `CREATE TABLE`.
  Replacing `s` by `s COLLATE "POSIX"` is legal if the table declared that collation, which no released catalog can tell, so a check would refuse valid statements.
  `tests/faults/open/accepts_what_postgresql_rejects.py` shows it.
