# Segments that only a snapshot read were not repaired

- **Found by** a model that read the manual against its promises.
- **Showed:** three disks were replaced in turn, with `status` healthy before each, and an open transaction's reads then gave `58000`.
- **Cause:** audits, repairs and health went by the tablet's latest manifest alone.
- **Fix:** they go by every manifest that the tablet holds, its frozen snapshots' too. A rebuilt or moved shard gets its new store in all of them, and the snapshots' entries share the log record of the new manifest.
  The old store counts as needed until that is saved, and for five seconds. It keeps a sound copy for as long as an earlier scan may look there.
- **Cost:** a repair may also rebuild segments that were replaced in the last five seconds.
- **Tests:** `tests/faults/fixed/segments_of_kept_snapshot_are_not_repaired.py`, and `the_segments_of_a_snapshot_leave_their_stores_and_a_successor_finds_them` in `crates/tablet/tests/owner/kept.rs`.
