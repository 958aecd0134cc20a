# A list behind OR exhausted the gateway

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `kind = 1 OR id IN (SELECT parent FROM t WHERE kind + 1 > 2)` over a million rows took seconds, and of eight at once on small nodes most failed with 53200.
- **Cause:** a subquery that computes anything may fail, so it stayed a guarded join, and the whole table passed through the gateway.
- **Fix** (`query/src/statement/rehearse.rs`): what the plain joins would compute is first run on the query's snapshot, and only counted. If nothing fails, the query is
  planned again with those joins. Otherwise the guarded plan runs as before. Holding the list instead would have bounded it by the gateway's memory, and not served a correlated subquery.
- **Cost:** the subquery's tables are read twice as often, and are read even if no row reaches the branch. So it is done only for 1,000 outer rows or more, and 20 rows read for each.
- **What stays guarded:** a subquery that fails on some row, is volatile or recursive, reads a materialized query, has a `LIMIT` without an order, [may pair many rows with many](rare_branch_is_joined_for_every_pair.md), or is correlated
  and computes from both rows or from its aggregates, as `avg` does. So does one over sorted or listed rows, or within a subquery that runs for each row.
  Its outer rows still pass through the gateway, as `tests/faults/long/guarded_list_exhausts_gateway.py` shows.
- **Test:** `tests/faults/long/list_behind_or_exhausts_gateway.py` and `tests/clients/test_differential_branches.py`.
