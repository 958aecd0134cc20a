# A hung disk and a lost zone stopped writes

- **Showed:** twelve nodes in three zones. One disk hung, another zone was killed 9 s later, and updates failed, though seven sound nodes were left.
- **Cause:** the hung disk kept its vote and its place in groups. That left two voters, and five stores in a group.
- **Fix:** every node probes its disk, and one that hangs is [set aside](../slow-nodes.md). A tablet that is stuck in a group with such a disk reopens in a fresh one.
- **Left:** if the zone fails before a hung voter is replaced, control can stop until one of them returns.
- **Test:** `tests/faults/long/hung_disk_and_lost_zone_stop_writes.py`, and `plane slowness` in `crates/control`.
