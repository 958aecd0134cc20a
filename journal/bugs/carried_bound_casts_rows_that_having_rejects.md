# A carried bound casts rows that `HAVING` rejects (open)

- **Found by** a model that tested the fix in [computed_join_key_loses_its_filter](computed_join_key_loses_its_filter.md).
- **Showed:** a needless `22P02`, as in 0.2.0.
- **Cause:** a bound that is carried to a computed key sinks beneath `HAVING`, `EXCEPT`, a window's filter or `unnest`.
- **Not fixed.** Withholding every such test was tried, and broke queries that 0.2.0 answers.
- **Test:** `tests/faults/open/carried_bound_casts_rows_that_having_rejects.py`.
