# A subquery took its leases though no row reached its branch

- **Found by** a model that fixed [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** `55P03` from `SELECT CASE WHEN id < 0 THEN (SELECT .. FOR UPDATE NOWAIT) END FROM t`, or a wait, or leases that nothing needed.
- **Cause:** a locking subquery is a stage, which runs before its query has read a row.
- **Fix, for reads** (`sql/src/run/stages.rs`): the query first runs with an error in place of each such subquery. If no row meets one, that is the result.
  Otherwise the run is thrown away, and the stages run as before.
- **Cost:** a read that does reach such a subquery runs twice as far as that row.
- **Replaced** by the dry run of [write_locks_before_its_branch](write_locks_before_its_branch.md), which also serves writes and long reads.
- **Test:** `tests/faults/fixed/subquery_locks_before_its_branch.py` and `unreached_subquery_locks_outer_table.py` beside it.
