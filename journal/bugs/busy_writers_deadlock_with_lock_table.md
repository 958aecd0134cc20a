# Busy writers still deadlocked with LOCK TABLE

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** about one `40P01` in thirty locks, for writers that took their rows in one order.
- **Cause:** a writer could pass one of the lock's places after its turn had come there. The lock then took the other tablets, and waited with them in hand.
- **Fix:** it takes its tablets without queueing. If one is taken, it turns the rest back into places and waits again.
- **Cost:** three more rounds each time that it is passed.
- **Test:** `tests/faults/fixed/busy_writers_deadlock_with_lock_table.py`.
