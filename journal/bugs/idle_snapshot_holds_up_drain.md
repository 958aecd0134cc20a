# An idle snapshot held up a drain

- **Found by** a model that tested the system.
- **Showed:** `drain` and `remove` waited for as long as a REPEATABLE READ transaction stayed open.
- **Cause:** a shard's move changed only the latest manifest, so the snapshot's still named the old store.
- **Fix and cost:** those of [segments_of_kept_snapshot_are_not_repaired](segments_of_kept_snapshot_are_not_repaired.md). Only a snapshot's segment that lacks three shards still holds a node, with the note that says so.
- **Tests:** `tests/faults/fixed/idle_snapshot_holds_up_drain.py`. `remove_waits_without_a_word.py` demanded the wait, and now demands that `remove` ends beside the transaction, which keeps its rows.
