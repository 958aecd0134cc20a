# A merge hid a load from a snapshot

- **Found by** a model that read `Rows::join`.
- **Showed,** in a test of the rows alone: a snapshot that was taken after a load's commit lacked its rows, once the tablet had merged.
- **Cause:** the merged tablet's states followed the order in which the parts had changed. If a neighbour flushed later writes before the load's decision arrived, the last state
  that the snapshot could read was one from before the load, whose rows are in no memtable.
- **Fix:** the states follow the times of their writes, so a snapshot reads in each part the state that it read before.
- **Cost:** none.
- **Test:** `a_merge_keeps_a_load_that_was_adopted_after_a_neighbour_had_flushed_later_rows` in `crates/rows/tests/rows/loads.rs`.
