# A batch of inserts waited in another order than its client's

- **Found by** a model that tested clients and drivers.
- **Showed:** `40P01` between transactions that keep one agreed order, if one sends inserts in a batch: with falling keys, into two tables,
  or with a unique index.
- **Cause:** the batch puts off all its leases, and then waits for them by table and key.
- **Fix:** in a deadlock, the batch is the one that fails. It gives up its own leases and runs again one by one, so its client hears only of
  a deadlock that remains. Taking what is owed whenever a key comes before it was tried earlier. That [replaced a saved
  row](batch_behind_table_lock_overwrites_row.md), and made ordinary batches [up to 50 times slower](slow_batch_outlasts_lease.md).
- **Cost:** none without a deadlock. A transaction that is SERIALIZABLE, has loaded or has changed a definition gives up no leases, so its
  batch can still fail: `tests/faults/open/serializable_batch_reorders_locks.py`.
- **Test:** `tests/faults/fixed/batch_of_inserts_reorders_locks.py`.
