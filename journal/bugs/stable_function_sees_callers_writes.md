# A stable function saw its caller's writes

- **Found by** a model that tested 0.6.0.
- **Showed:** it counted them as an `AFTER` trigger, under `COPY`, and after a load.
- **Cause:** only a plain statement noted the earlier writes, and it forgot them before its `AFTER` triggers. A load cannot be hidden.
- **Fix:** the scope keeps them. A stable read of a table that has been loaded since gives `0A000`. See [the rule](../statement-scope.md).
- **Cost:** A write with stable code is never a load.
- **Test:** `tests/faults/fixed/stable_function_sees_callers_writes.py`.
