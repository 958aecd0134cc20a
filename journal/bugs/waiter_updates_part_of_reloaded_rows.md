# waiter_updates_part_of_reloaded_rows

**Found by** a model that tested loads and leases.

**Showed.** A transaction deleted 400,000 rows and inserted some of their keys again. An `UPDATE` that had waited for it changed five of the ten rows that matched.

**Cause.** An insert counted as a refill only if the deletion was among the buffered writes.

**Fix.** After a load that deletes, any insert into that table counts as a change of keys, so waiters start again.

**Cost.** Some start again without need.

**Test.** `tests/faults/fixed/waiter_updates_part_of_reloaded_rows.py`.
