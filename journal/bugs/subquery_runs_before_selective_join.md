# A correlated subquery ran before a selective join

- **Found by** a model that tested the fix for [guarded_subquery_makes_cross_join](guarded_subquery_makes_cross_join.md).
- **Showed:** `o JOIN c ON .. WHERE c.name = 'n5' AND (c.vip OR o.amount < (SELECT ..))` did not finish.
- **Cause:** the subquery moved beneath any join whose two sides its condition read, and then ran for each row of its table.
- **Fix:** one that reads the row moves only if it gives a key between tables that no other equalities connect.
- **Cost:** if another equality connects them, however weak, that is the join's only key.
- **Test:** `tests/faults/fixed/subquery_runs_before_selective_join.py`.
