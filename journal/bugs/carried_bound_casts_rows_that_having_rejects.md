# A carried bound cast rows that `HAVING` rejects

- **Found by** a model that tested the fix in [computed_join_key_loses_its_filter](computed_join_key_loses_its_filter.md).
- **Showed:** a needless `22P02`, as in 0.2.0.
- **Cause:** a bound that is carried to a computed key sinks beneath `HAVING`, `EXCEPT`, a window's filter or `unnest`.
- **Tried first:** withholding every such test, which broke queries that 0.2.0 answers.
- **Fix:** the carried test passes a row on which it fails. So it need no longer be withheld above joins.
- **Test:** `tests/faults/fixed/carried_bound_casts_rows_that_having_rejects.py`.
