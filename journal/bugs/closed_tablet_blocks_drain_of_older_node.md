# A tablet that could not open blocked the drain of any older node

- **Found by** a model that read [closed_tablet_blocks_removal](closed_tablet_blocks_removal.md).
- **Showed:** with three of one log's stores dead, `drain` never ended for a node that had none of that log, and no shard.
- **Cause:** only a tablet could say that it did not need a node, and this one could not read its manifest.
- **Fix:** the leader asks the node itself whether it has a shard in the tablet's keys. One that has any, or is down, still waits, and rightly: the tablet may need them. It starts at `finalize`.
  A node that has lost its shards can thus be removed while the manifest names it, and they are rebuilt once the tablet opens.
- **Cost:** one call for each leaving node and census, while a log cannot be read.
- **Test:** `tests/faults/fixed/closed_tablet_blocks_drain_of_older_node.py`.
