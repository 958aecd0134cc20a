# A node is removed while a tablet has shards on it

- **Found by** the simulator's `membership` check, in seed 85,731 of 100,000 at 0.3.0. It lost no confirmed rows.
- **Cause:** a frozen snapshot was the tablet's last use of the node. It expired, and left the tablet's report at once, while the log was stuck and never saved its
  `Forget`. The leader struck the tablet off, and the next epoch brought the snapshot back. Our first guess, an unsaved repair, was wrong: old manifests already
  stayed in the report until the new one was saved.
- **Fix:** an expired snapshot stays in the report, and keeps its shards, until all that was logged before is saved. That also covers one whose reader ended it.
  A tablet reports no stores until the map names its log, since a second recovery may find less than the first did.
- **Tests:** `a_snapshot_keeps_its_stores_until_its_end_is_saved` and `a_tablet_reports_no_stores_until_the_map_names_its_log` in `crates/tablet/tests/owner/removal.rs`.
  `tests/faults/long/node_removed_with_shards.py` runs the seed, which other builds take elsewhere.
