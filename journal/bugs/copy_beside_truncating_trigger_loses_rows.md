# `COPY` lost its rows beside a trigger that truncates

- **Found by** a model that tested 0.6.0.
- **Showed:** `COPY 2` was acknowledged, and the table was empty.
- **Cause:** only a plain statement checked whether its code had changed its tables.
- **Fix:** the scope checks after each call, on every route. It gives `55006`. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/copy_beside_truncating_trigger_loses_rows.py`.
