# holder_misses_write_by_index

**Found by** a model that tested leases and transactions.

**How it showed.** At REPEATABLE READ a lease's holder read through an index and missed a write from before its grant, with no 40001.

**Cause.** Only leased keys within the spans that were read were checked, and the old snapshot had no entry that led to the row.

**Fix.** A read through an index first checks all of the table's explicitly leased keys, as a scan does. That costs a REPEATABLE READ holder a round trip for each lookup.

**Test.** `tests/stories/indexes_and_snapshots.story`.
