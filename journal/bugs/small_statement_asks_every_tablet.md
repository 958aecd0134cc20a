# A small statement asked every tablet of its table

- **Found by** a model that counted what statements cost in large tables.
- **Cause and fix:** see [snapshots-by-node](../snapshots-by-node.md).
- **Test:** `tests/faults/fixed/small_statement_asks_every_tablet.py`.
