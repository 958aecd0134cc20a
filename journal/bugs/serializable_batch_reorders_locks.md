# A batch deadlocked within a SERIALIZABLE transaction

- **Found by** a model that tested [batch_of_inserts_reorders_locks](batch_of_inserts_reorders_locks.md).
- **Showed:** `40P01` between transactions that keep one order.
- **Cause:** such a transaction gave up no leases, so its batch could not run again one by one.
- **Fix:** a batch gives up its own at any level, since its client has seen nothing that it read.
- **Cost:** none.
- **Test:** `tests/faults/fixed/serializable_batch_reorders_locks.py`.
