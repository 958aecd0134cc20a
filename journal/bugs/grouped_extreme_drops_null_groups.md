# A grouped min or max dropped groups whose values are all NULL

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `SELECT k, max(v) .. GROUP BY k` lacked each group with no value, once the way that leaps from group to group won its trial.
- **Cause:** each group was read through `extremes`, which adds `v IS NOT NULL`. That is right only where the aggregate gives a row for no rows.
- **Fix:** unless one of the values is a `NOT NULL` column, each group also reads any one row.
- **Cost:** one more lookup for each such group.
- **Test:** `tests/faults/fixed/grouped_extreme_drops_null_groups.py`.
