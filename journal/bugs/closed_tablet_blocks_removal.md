# A tablet that could not open blocked every removal

- **Found by** the author of [removal.md](../removal.md), as a price of its proof.
- **Showed.** `remove` and `drain` never ended while a tablet had lost its log, even for a node that joined later.
- **Cause.** Nobody knows such a tablet's manifest, so it might name any node.
- **Fix.** The map records when each node first joined, and since when each closed tablet has been closed. A first fix kept that in the
  leader's memory, and the next leader waited again. For older nodes the wait is right: they may hold its shards.
- **Cost.** A few bytes in the map for each node and each closed tablet.
- **Tests.** `a_tablet_that_cannot_open_does_not_keep_a_node_that_joined_later` in `crates/control/tests/plane/removal.rs`, and
  `tests/faults/long/closed_tablet_blocks_removal.py`.
