# A tablet that could not open blocked every removal

- **Found by** the author of [removal.md](removal.md), as a price of its proof.
- **How it showed.** `remove` and `drain` never ended while a tablet had lost its log, even for a node that joined
  later.
- **Cause.** Nobody knows such a tablet's manifest, so it might name any node.
- **Fix.** Partly fixed. The leader notes which tablets were closed when a node joined, and their logs. While one has
  the same log, it cannot name that node. A new leader does not know this, since the map has no record of when a node
  joined. For older nodes the wait is right: they may hold its shards.
- **Cost.** None.
- **Test.** `a_tablet_that_cannot_open_does_not_keep_a_node_that_joined_later` in
  `crates/control/tests/plane/removal.rs`. `tests/faults/open/closed_tablet_blocks_removal.py` shows the rest.
