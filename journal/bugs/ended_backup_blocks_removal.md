# An ended backup blocked a removal

- **Found by** a model that tested the operator's tools under faults.
- **Showed:** after a backup had finished, a dead node was never removed, and `status` never healthy, for as long as one tablet changed owner every 20 s.
- **Cause:** each successor gave the backup's snapshot a whole new term, as in [ended_snapshots_crowd_out_live_ones](ended_snapshots_crowd_out_live_ones.md). Its frozen segments named the node.
- **Fix:** an owner that has not heard from a snapshot's gateway logs the rest of its term: every 2.5 s, in case it dies, and when it hands over. So only the first successor renews it.
- **Cost:** those entries, until the term is over.
- **Test:** `moves_do_not_renew_..` and `deaths_do_not_renew_a_snapshot_whose_gateway_is_silent` in `crates/tablet/tests/owner/kept.rs`. `tests/faults/long/ended_backup_blocks_removal.py` does not show it in every run.
