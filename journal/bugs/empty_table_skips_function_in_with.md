# An empty table kept a function beside it from being called

- **Found by** a model that tested the fixes to functions.
- **Showed:** `WITH run AS (SELECT note_run()) DELETE FROM queue USING run` made no call if the queue was empty. 0.6.0 and PostgreSQL make it.
- **Cause:** items were reached in the order written. PostgreSQL starts an inner join with the item that has the fewest rows.
- **Fix:** an earlier item spares the call only if it has one row at most, or if the function is outer-joined to it.
- **Cost:** none.
- **Test:** `empty_table_skips_function_in_with.py`, `tests/clients/test_call_order.py`.
