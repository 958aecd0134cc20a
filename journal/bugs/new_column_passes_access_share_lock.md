# A new column passed a lock on its table

- **Found by** a model that tested [columns without a lock](../columns-without-a-lock.md). No release had it.
- **How it showed.** `ADD COLUMN` committed past an `ACCESS SHARE` lock that was granted while it waited. Ten seconds later its holder, such as `pg_dump`, failed with `40001`.
- **Cause.** The change shared the table's empty key, as that lock does.
- **Fix.** It takes that key exclusively, as every other change does.
- **Cost.** While it waits for such a lock, writes that find no row wait behind it.
- **Test.** `tests/faults/fixed/new_column_passes_access_share_lock.py`.
