# A reader leased a table by MERGE

- **Found by** a model that tested roles and privileges.
- **Showed:** a role with only `SELECT` held up `ALTER TABLE` and the writers behind it.
- **Cause:** a `MERGE` whose clauses all do nothing asked for no privilege, but leased its target.
- **Fix:** it needs `UPDATE`, as any lease does.
- **Cost:** PostgreSQL allows that statement to a reader.
- **Test:** `tests/faults/fixed/reader_merge_holds_table.py`.
