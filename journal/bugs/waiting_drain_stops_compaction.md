# A waiting drain stopped compaction

- **Found by** a model that tested the operator's tools under faults.
- **Showed:** with one of seven disks full and another node draining, every update of the same rows added to the disks for good.
- **Cause:** as in [dead_node_keeps_disks_full](dead_node_keeps_disks_full.md), but here the repair succeeded: it put each shard back on the draining node, and began again at once.
- **Fix:** a repair whose shards all end on draining nodes counts as failed. It is followed by a pause of a second, and by a compaction if one is due.
- **Test:** `a_drain_that_finds_no_room_lets_compaction_go_on` in `crates/rows/tests/rows/space.rs`, and `tests/faults/long/waiting_drain_stops_compaction.py`.
