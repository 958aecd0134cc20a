# A `MATERIALIZED` query ran for each use

- **Showed:** six uses took over five times the processor time of one.
- **Cause:** the binder copied its plan, under a limit that kept conditions out.
- **Fix:** named twice, it is shared, as a volatile one is. Its rows [stay on the workers](../reused-rows.md), if each run would give the same.
- **Test:** `materialized_query_runs_for_each_use.py`.
