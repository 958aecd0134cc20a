# A serial value was repeated after the node of a lock's holder died

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** an insert that waited behind `LOCK TABLE` kept the value that it had drawn before the holder's `setval`.
- **Cause:** owners heard of a lock only from its commit, or from a rollback that posed as one.
- **Fix:** `setval` first tells the tablets of each table that its transaction has locked or changed, so any end of those leases counts. That replaces the
  special rollback. A new owner counts every transaction that holds all of its tablet.
- **Cost:** a round for each such table, at its transaction's first `setval`. That call now fails with `40001` if the lock has been lost.
- **Test:** `tests/faults/fixed/serial_repeats_after_lockers_node_dies.py`.
