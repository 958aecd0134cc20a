# A load committed after a `LOCK TABLE` that it should have held up

- **Found by** a model that tested the core.
- **Showed:** an open transaction had loaded rows when the table's owner died. A migration locked the table, converted every price and set the sequence. The load then committed the old prices and numbers.
  The same came with no fault, if the load lost a deadlock to the migration.
- **Cause:** a transaction that has only loads silently starts its commit again. That drops its anchor, the lease that keeps `LOCK TABLE` out, and nothing asked whether one had come between.
- **Fix:** it takes the anchor again, and fails with `40001` if the owner has seen a table lock end since the load began. It looks for a lost anchor before the commit checks its reads, so that check also hears of a new owner.
  A new owner took every prepare, and every load's gaps, for a possible table lock, which would now fail other loads. It counts only those who hold all of the tablet, and not by gaps.
- **What was left:** [an owner that dies after the lock](load_passes_lock_table_that_owner_forgot.md).
- **Cost:** one more round trip in a load's commit.
- **Test:** `tests/faults/fixed/load_passes_lock_table_after_takeover.py`, and `a_load_that_lost_its_anchor_fails_only_if_a_table_lock_came_between` in `crates/tablet/tests/owner/loads.rs`.
