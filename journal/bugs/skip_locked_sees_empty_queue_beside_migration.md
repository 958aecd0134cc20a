# `SKIP LOCKED` found an empty queue beside a migration

- **Found by** a model that tested job queues.
- **Showed:** while `ALTER TABLE` or `LOCK TABLE` held a table, or waited for it, a worker got no row.
- **Cause:** to an owner, a table's lock is a lease on all of its rows, which must be skipped.
- **Fix:** an owner that skips everything says whether a claim on its whole tablet was in the way. Only then does the gateway ask the first tablet, where tables' locks line up,
  whether it is one of those. If so it waits as any statement does, and asks again (`crates/txn/src/skipping.rs`).
- **Cost:** nothing for a claim that meets only rows. The question is new in version 7.
- **Left:** `FOR UPDATE NOWAIT` fails with `55P03` where PostgreSQL waits. A `LOCK TABLE .. NOWAIT` below `ACCESS EXCLUSIVE` stands in no line, and is still skipped.
- **Test:** `tests/faults/fixed/skip_locked_sees_empty_queue_beside_migration.py`, and `skip_locked_waits_for_table_locks_only.py` beside it.
