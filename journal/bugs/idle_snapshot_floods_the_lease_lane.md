# An idle snapshot sent a message a second to every tablet

- **Found by** a model that counted what statements cost in large tables.
- **Cause and fix:** see [snapshots-by-node](../snapshots-by-node.md).
- **Test:** `tests/faults/fixed/idle_snapshot_floods_the_lease_lane.py`.
