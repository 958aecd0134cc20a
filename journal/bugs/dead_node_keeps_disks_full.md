# A dead node kept disks full

- **Found by** a model that tested the operator's tools under faults.
- **Showed:** two of eight nodes with nearly full disks died. Deleting nearly all rows freed nothing, inserts kept failing with `53100`, and the rest stayed short of shards.
- **Cause:** a repair always went before a compaction. It found no room, and was offered again for ever, so the compaction that would have made room never ran.
- **Fix:** after a repair that came to nothing, for whatever reason, a compaction that is due has the next turn.
- **Cost:** the retry of a failed repair may wait for one compaction.
- **Test:** `a_repair_that_finds_no_room_lets_compaction_make_some` in `crates/rows/tests/rows/space.rs`, and `tests/faults/long/dead_node_keeps_disks_full.py`.
