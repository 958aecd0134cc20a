# A passing read error condemned sound shards

- **Found by** a model that tested storage.
- **How it showed.** Three nodes were out of file descriptors for a moment. From then on `status` said that rows could not be read, and `accept-loss` offered to drop them.
- **Cause.** A store took any error for damage, and never read that file again. A segment that lacks three shards gets no repair.
- **Fix.** The disk waits for a descriptor instead of failing. A file that fails for another reason is checked again every 5 s until it is replaced, and counts again as soon as it is sound.
- **Cost.** A damaged file that cannot be repaired is read again and again, at the scrub's pace.
- **Test.** `shards_that_can_be_read_again_count_again` in `crates/rows/tests/bad_disks.rs`, and `tests/faults/fixed/passing_error_condemns_shards.py`.
