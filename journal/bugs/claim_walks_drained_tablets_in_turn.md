# A claim walked a drained queue's empty tablets for ever

- **Found by** a model that counted what statements cost in large tables.
- **Cause and fix:** see [snapshots-by-node](../snapshots-by-node.md).
- **Test:** `tests/faults/long/claim_walks_drained_tablets_in_turn.py`.
