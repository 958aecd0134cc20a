# A batch behind LOCK TABLE kept its sequence values

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** after `LOCK TABLE` and `setval(max)` a serial column repeated values, if the waiter was a batch or the holder rolled back.
- **Cause:** a batch that ran again one by one reused its values. And owners heard of a lock only from its commit.
- **Fix:** the batch draws anew. A transaction that has called `setval` ends its locks, also those of its changes to tables, by a commit that writes nothing.
- **Cost:** such a batch skips values. See [serial_repeats_after_lockers_node_dies.md](serial_repeats_after_lockers_node_dies.md) for what replaced that commit.
- **Test:** `tests/faults/fixed/batch_behind_lock_table_repeats_serial.py`.
