# A transaction that copied a table could overwrite a newer update

- **Found by** a model that tested isolation.
- **Showed:** at REPEATABLE READ, a transaction read a row, another updated it, and the first changed a column's type. It could then write
  the row with no `40001`, and the update was lost. It also read rows from after its snapshot.
- **Cause:** a copy takes the latest rows, and they become the transaction's own writes, which never conflict.
- **Fix:** if the table was written after the snapshot, the transaction's reads and row locks in the copy fail with `40001`. The `ALTER` itself and
  plain inserts do not, so a migration that only copies a busy table still commits.
- **Cost:** rows that did not change are refused too. PostgreSQL allows all of it.
- **Test:** the last three parts of `indexes_and_snapshots.story`, and `table_copy_overwrites_update.py`.
