# An insert kept old values when its trigger waited behind `LOCK TABLE`

- **Found by** a model that tested 0.6.0.
- **Showed:** it saved the numbers that the lock's holder had just used.
- **Cause:** only the trigger's statement started again, and its lease then hid the lock from the insert.
- **Fix:** after each call, the scope checks the grants in its written tables. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/trigger_behind_lock_table_keeps_old_values.py`.
