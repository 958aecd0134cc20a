# `pg_restore -j` left a table with `require_lease` empty

- **Found by** a model that tested restores.
- **Showed:** its `TRUNCATE` was refused.
- **Cause:** that asked the table's option, and not whether the session needs leases.
- **Fix:** it asks the latter.
- **Cost:** None.
- **Test:** `tests/faults/fixed/parallel_restore_of_lease_table_is_empty.py`.
