# Three faults left a query on one node

- **Found by** a study that killed three nodes in turn under a query of 5 s.
- **Showed:** it took 30 s, on the gateway's node alone.
- **Cause:** that was [the cure](joins_starve_between_faults.md) for faults that never end, and it stayed when they did.
- **Fix:** tries on all the other nodes [race the one at home](../queries-outlast-workers.md).
- **Test:** `tests/faults/fixed/retry_uses_the_nodes_that_are_left.py`.
