# A `TRUNCATE` trigger missed rows that it waited for

- **Found by** a model that tested 0.6.0.
- **Showed:** a row that was committed meanwhile was truncated, and never archived.
- **Cause:** the trigger fired before the tables were leased.
- **Fix:** all are leased first. See [the rule](../statement-scope.md).
- **Cost:** Writers wait while the trigger runs, as in PostgreSQL.
- **Test:** `tests/faults/fixed/truncate_trigger_misses_rows_that_it_waits_for.py`.
