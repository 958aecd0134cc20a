# A function's read before a grant lost an update

- **Found by** a model that tested 0.6.0.
- **Showed:** a statement read a row through a function, waited for its lease, and overwrote the last holder's update.
- **Cause:** grants were compared only with the tables that the statement names.
- **Fix:** they are also compared with those that its code has read, also for a `CREATE TABLE AS`. See [the rule](../statement-scope.md).
- **Cost:** One read of the leased keys, and `40001` even if the function read other rows of that table.
- **Test:** `tests/faults/fixed/function_read_before_grant_loses_update.py`.
