# Lost shards were not rebuilt on drained nodes

- **Found by** a model that tested the operator's tools.
- **Showed:** with two nodes of eight drained and two dead, a quiet table stayed without redundancy, and a dead voter was never replaced.
- **Cause:** flushes and logs used drained nodes as a last resort. Repair and the choice of voters counted only nodes that were up.
- **Fix:** a missing shard, and a fifth voter, go to a drained node if no other can take them.
- **Test:** `tests/faults/long/no_rebuild_on_drained_node.py`; `drained_stores_take_the_shards_of_dead_ones`; `draining_nodes_fill_groups_when_others_die`.
