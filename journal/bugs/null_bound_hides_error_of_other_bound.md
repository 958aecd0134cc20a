# One bound hid the other's error

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a join on `BETWEEN` answered 0 where PostgreSQL gives `21000`.
- **Cause:** the shortcut looked rows up by the upper bound alone, found none, and so never ran the lower bound's subquery.
- **Fix:** a block in which a join's condition with a guarded subquery is followed by another is left to the engine.
- **Cost:** Such a query has no shortcut.
- **Test:** `tests/faults/fixed/null_bound_hides_error_of_other_bound.py`.
