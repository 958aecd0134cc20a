# A subquery that repeated a grouping key was NULL

- **Showed:** `(SELECT k + 1)` was NULL in the set `(k)` of `GROUPING SETS ((k + 1), (k))`.
- **Cause:** keys that are expressions were matched inside subqueries too. PostgreSQL matches only columns there.
- **Fix** (`query/src/bind/group.rs`): a subquery reads such a column under another number, so no key matches. That number becomes the key's own, if
  the column is a key. Its guard and the left side of its `IN` are bound outside it, and still match. Marking those two parts in the plan was the
  other option, and would have reached every rewrite of a subquery.
- **Differs:** PostgreSQL 18 moves one side of an equality out of a plain `EXISTS`, and then takes it for the key. With `OFFSET 0` it agrees with us.
  So it does for the very same query once the inner table has 20,000 more rows that do not match, and an index. Its answer follows its plan, so we keep ours.
- **Test:** `tests/faults/fixed/rollup_hides_key_from_subquery.py` and `tests/clients/test_differential_subqueries.py`.
