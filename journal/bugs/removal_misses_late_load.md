# A load puts shards on nodes after the proof for their removal

- **Showed:** three healthy nodes were removed while an `ALTER TABLE` copied a table, and its node froze for 2 s. Saved rows went with the three disks.
- **Cause:** the proof excuses a writer that is down, and asks each tablet once. Owners refused only loads on nodes that were already `removed`.
- **Fix:** owners refuse a load with a shard on any node that takes none. The writer moves those shards and offers it again ([why](../removal.md#after-the-proof)).
  A writer that is down is excused only once it has lost its tablets.
- **Tests:** `tests/faults/long/removal_misses_late_load.py`, `crates/tablet/tests/owner/removal.rs`, and the simulator's planted bug `adopt-a-load-on-a-leaving-node`.
