# Under grouping sets, a fraction and a subquery saw other keys

- **Found by** a model that compared random queries with PostgreSQL 18.
- **Showed:** `percentile_cont(k / 2.0) .. GROUP BY ROLLUP (k)` gave a number for the total, and not NULL.
- **Cause:** the fraction was taken from the group's first input row.
- **Fix:** it reads the keys as its grouping set has them.
- **Test:** `tests/faults/fixed/rollup_hides_key_from_fraction.py`.
- **Still open:** `(SELECT k + 1)` is NULL in the set `(k)` of `GROUPING SETS ((k + 1), (k))`, since keys that are expressions are matched inside subqueries too. No fix was tried. Matching only columns there would be wrong, because a subquery's plan also holds its guard and the left side of its `IN`, which belong to the grouped query. `tests/faults/open/rollup_hides_key_from_subquery.py` shows it.
