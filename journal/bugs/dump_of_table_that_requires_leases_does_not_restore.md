# A dump of a table with `require_lease` did not restore

- **Found by** a model that tested the known bugs.
- **Showed:** its `COPY` failed with `55000`.
- **Cause:** `pg_dump` sets the option before it loads the rows.
- **Fix:** a dump adds the primary key after the rows, and without one nothing can be leased. So a session that has turned off `check_function_bodies` and `row_security`, as each dump does, may write to such a table that it has made, until it has a key.
- **Cost:** none.
- **Test:** `tests/faults/fixed/dump_of_table_that_requires_leases_does_not_restore.py`.
