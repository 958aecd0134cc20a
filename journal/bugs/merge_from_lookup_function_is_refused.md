# A lookup function in the source of a `MERGE` was refused

- **Found by** a model that tested the fixes to functions.
- **Showed:** a volatile function that read the target gave `0A000` from the second row on, and one that wrote did so beneath a `LIMIT` that was never reached. 0.6.0 answered.
- **Cause:** the watch over stages went by whole tables, and by whether there was a limit.
- **Fix:** such a stage feeds its write one row at a time: see [the order of calls](../call-order.md). A write beneath the statement's own limit is refused only if that is reached.
- **Cost:** a query and a round for each row, once the function has read the target.
- **Test:** `merge_from_lookup_function_is_refused.py`, `tests/clients/test_call_order.py`.
