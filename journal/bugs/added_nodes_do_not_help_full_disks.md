# added_nodes_do_not_help_full_disks

**Found by** a model that tested the operator's tools.

**How it showed.** With 20 nearly full nodes and 6 empty ones, loads failed with 53100 and `drain` never ended.

**Cause.** A segment's writer gave up after eight refusals, and the map does not tell which disks have room.

**Fix.** A full disk's first refusal is not counted, so every node gets its turn. In a cluster of mostly full disks a shard may be sent many times.

**Test.** `a_flush_finds_the_few_disks_that_have_room` in `crates/rows/tests/rows/faults.rs`.
