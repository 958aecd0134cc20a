# upsert_deadlocks

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** One-row upserts on a unique column failed with 40P01 beside a `DELETE` or a `REINDEX`.

**Cause.** They leased the index entry before the row, and every other writer does the opposite.

**Fix.** An upsert reads the entry first, and leases the row that it is going to write before the entry. If the entry changes in between it can still meet a deadlock, so a lone statement that is a deadlock's victim is run again.

**Cost.** Two more round trips for an upsert whose arbiter is not the primary key.

**Test.** `lock_order.story`.
