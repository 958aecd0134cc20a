# A write that waited failed if a function tested its row

- **Found by** a model that tested functions and triggers.
- **Showed:** `40001` at READ COMMITTED, in a block, if the function wrote and its argument had changed.
- **Cause:** the statement had to start again to test the new row, and could not after the function's write.
- **Fix:** a lock's recheck calls a volatile function again: see [the order of calls](../call-order.md).
- **Cost:** none.
- **Test:** `function_in_condition_fails_after_a_wait.py`.
