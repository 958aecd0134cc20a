# Full disks passed for copies of the latest map

- **Found by** a model that reviewed the copies of the map.
- **Showed.** Three of eight nodes had no room for their copies while tables were made, and the five voters were then lost.
  `accept-loss` promised to lose no write, and its map lacked those tables.
- **Cause.** A full disk counts among the six that save a map, since a tablet must open to be dropped. After a restart nothing showed that its copy was old.
- **Fix.** It counts only once it has renamed its copy as stale, which takes no room. A search still uses such a copy, but counts it as missing.
  So `accept-loss` waits for nodes that are away, and says when the map is in doubt.
- **Cost.** Where a full disk refuses even a rename, the node does not count.
- **Tests.** `tests/faults/long/full_disks_pass_for_copies.py`, and `copies_that_had_no_room_for_a_map_are_not_taken_for_the_latest`.
