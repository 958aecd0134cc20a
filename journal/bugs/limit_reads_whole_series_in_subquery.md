# A limit in a subquery read a whole series

- **Found by** a model that tested the fix for [scalar_subquery_scrambles_ordered_rows](scalar_subquery_scrambles_ordered_rows.md).
- **Showed:** `(SELECT n FROM generate_series(s.id, 2000000000) n WHERE NOT EXISTS (..) LIMIT 1)` did not finish, and with millions of items gave a later one than the first.
  `count(*)` over a sorted view with a subquery was twenty times slower.
- **Cause:** planned for one row, the guarded join became a plain one, but the check for its error stayed as a condition on the series.
  That the series was then read in full suggests that the join built its table from it. And order was kept even where nothing could see it.
- **Fix:** the check goes with the guarded join. No order is kept beneath an aggregate without keys that makes no list.
- **Test:** `tests/faults/fixed/limit_reads_whole_series_in_subquery.py`. The slower count was timed by hand.
