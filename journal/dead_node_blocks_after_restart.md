# After a restart of all, two dead nodes hold up some tablets

**Found by** a model that tested storage.

**How it showed.** All nodes were killed under load, and two stayed dead. Tablets whose last record had two or three shards waited for them.

**Cause.** Recovery counts the two silent stores, and two restarted ones that may have old disks.

**Not fixed, since no safe fix exists.** Take a record with shards on three of the six nodes that are up. Either it reached only those, and was
never saved. Or it was saved on those, on the two that are away, and on one whose disk has since been rolled back. The six disks are the same,
byte for byte, in both cases. The second has one bad disk, so its write must be kept, and three shards cannot rebuild it. Only the nodes that are
away can tell, or an operator who says with `remove` that their disks are gone. The manual now says so, under "A restart with dead nodes".

**Tests.** `a_record_that_looks_unsaved_may_be_on_the_nodes_that_are_away` in `crates/log/tests/faults.rs` has the write that going on would lose.
`tests/faults/open/dead_node_blocks_after_restart.py` shows the wait.
