# A write took the leases of a subquery that no row reached

- **Showed:** a needless wait or `55P03` from `INSERT .. SELECT CASE WHEN id < 0 THEN (SELECT .. FOR UPDATE) END`. So did updates, deletes, locking
  reads, serializable reads, reads of over 1,000 rows, and any statement that reached another such subquery.
- **Cause:** a locking subquery is a stage, which runs before its query. Only [short plain reads](subquery_locks_before_its_branch.md) were tried without it.
- **Fix** (`sql/src/program/dry_run.rs`, `sql/src/run/stages/dry_run.rs`): a copy of the plan without locks, writes and draws runs first, on the
  statement's snapshot, and tells which stages rows reach. The real run leaves the others out. If it meets one after all, because a row changed
  before its lock, it starts again. Once it has written or sent rows it fails with `40001` instead. This replaces the trial of short reads.
- **Rejected, by reading:** trying the write itself under a savepoint. Leases outlive a savepoint, so an `UPDATE` would lease its row before its
  subquery's, which is the reverse of PostgreSQL's order and can deadlock. `CREATE TABLE AS` cannot be rolled back that way at all.
- **Cost:** such a statement reads its rows twice, and up to once more for each stage that is reached. This was not timed.
- **Left open:** [acting_statement_locks_before_its_branch](acting_statement_locks_before_its_branch.md).
- **Test:** `tests/faults/fixed/write_locks_before_its_branch.py` and `tests/clients/test_differential_branch_locks.py`.
