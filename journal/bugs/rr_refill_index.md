# rr_refill_index

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A REPEATABLE READ transaction inserted a key that had been freed after its snapshot. `WHERE k = 10` then gave a row whose k was 777, and DELETE removed it. A refilled UNIQUE value hid a row.

**Cause.** The snapshot's index entries and the transaction's own writes describe different rows under one key.

**Fix.** Each table's footprint notes the newest write under its leases. Once that is past the snapshot, the indexes concerned are unreadable for the transaction, and its statements are planned again without them. Only such a transaction pays, by scanning.

**Test.** `tests/stories/indexes_and_snapshots.story`.
