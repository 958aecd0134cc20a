# A batch of inserts waits in another order than its client's (open)

- **Found by** a model that tested clients and drivers.
- **Shows:** `40P01` between transactions that keep one agreed order, if one sends inserts in a batch: with falling keys, into two tables, or with a unique index.
- **Cause:** the batch puts off all its leases, and then waits for them by table and key.
- **Tried, and undone:** taking what is owed whenever a key comes before it. That [replaced a saved row](batch_behind_table_lock_overwrites_row.md), and made ordinary batches
  [up to 50 times slower](slow_batch_outlasts_lease.md). The deadlock loses nothing and can be retried. A cheap fix needs owners that can give back some of a transaction's leases.
- **Test:** `tests/faults/open/batch_of_inserts_reorders_locks.py`.
