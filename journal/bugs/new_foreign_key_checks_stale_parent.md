# A new foreign key was checked against a stale parent

- **Found by** a model that tested foreign keys.
- **Showed:** `23503` for a valid child, in a transaction that had shared the parent before it added that key.
- **Cause:** the check used the row that the first share had brought, which had not kept that column.
- **Fix:** a share [now keeps](key_share_misses_change_of_unique_column.md) every unique key. A transaction that has redefined the parent, and so may have added one, reads it again.
- **Cost:** that read.
- **Test:** `tests/faults/fixed/new_foreign_key_checks_stale_parent.py`. The update that first showed it now waits, as in PostgreSQL, so it also has the case in which the column becomes unique later.
