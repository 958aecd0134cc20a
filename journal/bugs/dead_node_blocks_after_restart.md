# After a restart of all, two dead nodes held up some tablets

- **Found by** a model that tested storage.
- **Showed.** All nodes were killed under load, and two stayed dead. Tablets whose last record had two or three shards waited for them.
- **Cause.** Such a record may have reached only those stores. Or it was acknowledged, and is also on the two that are away and on one whose
  disk has been rolled back. The six disks that answer were the same in both cases, so we first held that no safe fix exists.
- **Fix.** That argument binds recovery, but not the writer. Since [three_old_disks](three_old_disks.md), six stores know of every acknowledged record.
  Two silent and two old ones leave two that say so. If none does, the record is dropped.
- **Cost.** None of its own. Each shard has a flag, since a log that an earlier release wrote must still wait.
- **Tests.** `a_record_that_a_power_cut_caught_halfway_waits_for_no_node_that_is_away` in `crates/log/tests/faults.rs`; the test after it has the
  write that must still be waited for. `tests/faults/long/dead_node_blocks_after_restart.py`.
