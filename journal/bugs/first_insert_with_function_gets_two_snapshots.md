# A first insert with a function got two snapshots

- **Found by** a model that tested 0.6.0.
- **Showed:** at REPEATABLE READ, a block read 100 and then 50 from one row, and overwrote another's update.
- **Cause:** `only_writes_children` took the statement to have leased all that it read.
- **Fix:** it takes a `Closed`. See [the rule](../statement-scope.md).
- **Cost:** Such a block gets `40001`, as in PostgreSQL.
- **Test:** `tests/faults/fixed/first_insert_with_function_gets_two_snapshots.py`.
