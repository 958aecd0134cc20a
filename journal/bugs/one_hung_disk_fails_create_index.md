# One hung disk failed an index build

- **Showed:** with one disk of eight hung, `CREATE INDEX` on 300,000 rows failed with `53000`.
- **Cause:** the map had that node as up, so segments kept choosing it, and each waited for it before taking a spare.
- **Fix:** the node is [set aside](../slow-nodes.md), and is then the last choice for shards and gets no part of a build.
- **Test:** `tests/faults/long/one_hung_disk_fails_create_index.py`. `lg-sim run --ordeal slow-node` is the quicker one.
