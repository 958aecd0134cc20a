# A SERIALIZABLE subquery by key leased its whole table

- **Found by** a model that read the record of [a long stall](../long-stalls.md).
- **Showed:** a query that `EXPLAIN` gave as lookups by key held two whole tables, and all their writers waited.
- **Cause:** a nested or shared plan is simplified only when it runs, so its scans counted as reading every key.
- **Fix:** the conditions directly on such a scan narrow it, unless they read the outer row (`query/src/optimize/reads.rs`). At other levels that narrows the snapshot.
  A subquery that only its outer row or a join narrows still leases its table, if the engine runs it.
- **Cost:** none.
- **Tried later, with no fault found:** a key from `current_setting` that changes between `FETCH`es, and a subquery by an indexed column. A query keeps the settings that its
  ranges were found by. Those are ranges of the table's own key, so they hold every row that an index could give, and a phantom waits.
- **Test:** `tests/faults/fixed/subquery_by_key_leases_whole_table.py`.
