# Many kept snapshots were lost to heavy writes

- **Found by** a model that tested backups and long readers.
- **Showed:** about half of 60 kept snapshots of one tablet failed with `72000` beside heavy writes on nodes of 128 MiB. Four survived. No row was wrong.
- **Cause:** each snapshot was frozen by a whole flush of its own, so a flush let only four go first. The others lived in flushed memtables until their turn, and a
  node that is short of memory drops those. So did an owner's death.
- **Fix:** the ration is gone. One job freezes all of them before the flush, 16 at a time. Each writes only the versions since an earlier one, and shares that one's
  runs. They form a Fenwick tree, so of 64 none has over seven more runs, and no version is written over seven times.
- **Cost:** a flush waits for that job. It writes less than four whole flushes did, unless most rows change between snapshots, but in up to 64 small segments.
- **Test:** `tests/faults/long/many_kept_snapshots_are_lost_to_writes.py`, which did not show it on a busy machine, and `every_kept_snapshot_is_frozen_before_a_flush_passes_it` in `crates/tablet/tests/owner/kept.rs`.
