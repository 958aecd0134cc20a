# Ended snapshots crowded out live ones

- **Found by** a model that tested long readers through planned moves.
- **Showed:** with never more than 30 readers open, some failed with `72000` in the third of several moves in quick succession. No row was wrong.
- **Cause:** the log heard of a snapshot's end only 5 s later, and each successor gave all that it inherited a whole new term. So ended ones filled the tablet's 64 places.
  The gateway said only once that one had ended, and a moving tablet missed that.
- **Fix:** the end is logged at once, and the gateway asks until that is saved. An owner that has never heard from a snapshot's gateway hands over only the rest
  of its term, so moves do not renew what a dead gateway left either.
- **Cost:** see [planned_move_loses_young_snapshot](planned_move_loses_young_snapshot.md).
- **Test:** `tests/faults/long/ended_snapshots_crowd_out_live_ones.py`. In `crates/tablet/tests/owner/kept.rs`, `every_kept_snapshot_is_frozen_before_a_flush_passes_it` and
  `moves_do_not_renew_a_snapshot_whose_gateway_is_silent`.
