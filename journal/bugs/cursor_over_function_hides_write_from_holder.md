# A cursor over a function hid a write from a new holder

- **Found by** a model that tested 0.6.0.
- **Showed:** after an acquire, `FETCH` gave the old value of a row that a function had read, and the write-back lost an update.
- **Cause:** a cursor's basis had only the tables that its query names.
- **Fix:** it also has those that its code has read, with their times. See [the rule](../statement-scope.md).
- **Cost:** Such a cursor gives `40001` after any grant on a newly written row of those tables.
- **Test:** `tests/faults/fixed/cursor_over_function_hides_write_from_holder.py`.
