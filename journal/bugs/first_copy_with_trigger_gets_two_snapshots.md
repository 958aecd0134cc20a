# A first `COPY` with a trigger got two snapshots

- **Found by** a model that tested 0.6.0.
- **Showed:** at REPEATABLE READ, a block read 100 and then 50 from one row, and overwrote another's update.
- **Cause:** after a wait behind `LOCK TABLE` the block got a new snapshot, as if the `COPY` had read nothing.
- **Fix:** a new snapshot needs a `Closed`. See [the rule](../statement-scope.md).
- **Cost:** Such a block gets `40001`, as in PostgreSQL.
- **Test:** `tests/faults/fixed/first_copy_with_trigger_gets_two_snapshots.py`.
