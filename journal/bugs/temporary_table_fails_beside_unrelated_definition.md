# A temporary table fails its block beside an unrelated definition (open)

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Shows:** `40001` at REPEATABLE READ, where PostgreSQL goes on. 0.4.0 does the same.
- **Cause:** `Draft::rebase` follows others' changes only at READ COMMITTED.
- **No fix was tried.** By reading, following them would show tables that are newer than the snapshot. The draft must keep its old catalog, with the latest rights, until it commits.
- **Test:** `tests/faults/open/temporary_table_fails_beside_unrelated_definition.py`.
