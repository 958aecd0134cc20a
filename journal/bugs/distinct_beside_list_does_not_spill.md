# `count(DISTINCT ..)` beside a short list did not spill

- **Found by** a model that tested earlier changes.
- **Showed:** `53200` for `count(DISTINCT s), array_agg(DISTINCT k)` over 600,000 rows, though each alone worked.
- **Cause:** one call that lists its values kept every `DISTINCT` from becoming a grouping, and was charged for all columns of all rows.
- **Fix:** a list with `DISTINCT` joins that grouping, and without `GROUP BY` a list is charged for what it keeps.
- **What is left:** each single group's input under `GROUP BY` stays in memory. See also [a list without `DISTINCT`](distinct_beside_plain_list_does_not_spill.md).
- **Test:** `tests/faults/fixed/distinct_beside_list_does_not_spill.py`.
