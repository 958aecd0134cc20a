# Under grouping sets, a fraction and a subquery saw other keys

- **Found by** a model that compared random queries with PostgreSQL 18.
- **Showed:** `percentile_cont(k / 2.0) .. GROUP BY ROLLUP (k)` gave a number for the total, and not NULL.
- **Cause:** the fraction was taken from the group's first input row.
- **Fix:** it reads the keys as its grouping set has them.
- **Test:** `tests/faults/fixed/rollup_hides_key_from_fraction.py`.
- **The subquery** was fixed later: see [rollup_hides_key_from_subquery](rollup_hides_key_from_subquery.md).
