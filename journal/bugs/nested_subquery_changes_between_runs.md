# A query within a correlated subquery changed between runs

- **Found by** a model that tested the fix in [in_subquery_changes_between_batches](in_subquery_changes_between_batches.md).
- **Showed:** a `MATERIALIZED` query with `DISTINCT ON`, read by a correlated subquery, chose other rows for each batch. A `DELETE` took every row of 103 kinds in 1,000.
- **Cause:** choices were held only in guarded subqueries.
- **Fix:** so they are in every subquery that runs for each row, and in a recursion's step.
- **Cost:** those rows are held in the gateway's memory, and too many fail with `53200`.
- **Test:** `tests/faults/fixed/nested_subquery_changes_between_runs.py`.
