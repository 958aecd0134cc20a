# A function let a write pass `LOCK TABLE`

- **Found by** a model that tested 0.6.0.
- **Showed:** an insert saved an old price that it had read through a function.
- **Cause:** the function's read did not know that its caller writes.
- **Fix:** it waits as the write's own reads do, once for each table. See [the rule](../statement-scope.md).
- **Cost:** One request for each table that a write's code reads.
- **Test:** `tests/faults/fixed/function_lets_write_pass_lock_table.py`.
