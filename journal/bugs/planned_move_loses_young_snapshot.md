# A planned move lost a young snapshot

- **Found by** a model that tested backups and long readers.
- **Showed:** a transaction that had scanned a table failed with `72000` when the table was written and its owner stopped with SIGTERM, all within 3 s. No row was wrong.
- **Cause:** owners did not know which snapshots were live. Gateways never said that a young one had ended, so an owner guessed that one which had planned its scan
  was over, and carried at most eight of the others. The same mistake is behind [ended_snapshots_crowd_out_live_ones](ended_snapshots_crowd_out_live_ones.md), and the
  rationing that came of it behind [many_kept_snapshots_are_lost_to_writes](many_kept_snapshots_are_lost_to_writes.md).
- **Fix:** a gateway sends `Unpin` for every snapshot that it has pinned. A move keeps all whose readers are still there, just as it does old ones, under a limit of
  64 of their own. What it cannot freeze, as on full disks, it still carries. A statement's snapshot is pinned within 250 ms, where it was a second.
- **Cost:** four times a second, a gateway whose REPEATABLE READ transactions have ended asks each tablet once more. A move under such readers may wait for one more flush.
- **What is left:** see [planned_move_loses_statement_snapshot](planned_move_loses_statement_snapshot.md) and [ended_snapshots_displace_young_one](ended_snapshots_displace_young_one.md).
- **Test:** `tests/faults/fixed/planned_move_loses_young_snapshot.py`, and `young_snapshots_that_have_scanned_follow_moves` in `crates/tablet/tests/owner/kept.rs`.
