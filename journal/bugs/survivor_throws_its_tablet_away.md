# An owner that outlived three stores threw its tablet away

- **Found by** trials of [accept-loss](../accepting-a-loss.md), in two of five of which the catalog was lost.
- **Showed.** Three stores were wiped while a tablet's owner ran on. The tablet closed, and `accept-loss` could only empty it, segments and all.
- **Cause.** Every epoch starts from the stores' shards, also on the node that wrote them.
- **Fix.** A log keeps its saved records until they are trimmed, and after it is dropped, until the map has a newer one. A recovery that the
  stores cannot serve asks for that copy. This needs nothing of the tablet, whose own state may include what was never saved.
- **Cost.** Up to 32 MiB a node, and one more copy of each record.
- **What remains.** If the owner is among the lost, or the copy did not fit, three shards rebuild nothing. The catalog can still be lost that way, or
  with its segments, and then no table reopens (`tests/faults/open/lost_catalog_closes_surviving_tables.py`).
  A table that the two surviving voters never heard of is still deleted once an operator accepts their map.
- **Tests.** `a_log_survives_three_lost_stores_in_its_owner_unless_it_was_too_long_to_keep` in `crates/log/tests/faults.rs`, and
  `tests/faults/long/survivor_throws_its_tablet_away.py`.
