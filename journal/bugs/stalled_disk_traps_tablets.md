# A hung disk trapped tablets

- **Found by** a model that tested storage.
- **How it showed.** After one node's disk had hung for a while, tablets that were given to it never opened.
- **Cause.** Each shard that was sent to it took one of 64 blocking threads for good, and opening a tablet computes on
  the same threads.
- **Fix.** Shards' writes may take 16 threads and their reads 64, of 112. A write that gets no turn in a minute fails.
- **Cost.** At most 16 steps of writing shards wait on a disk at once.
- **Test.** `only_a_few_shards_wait_on_a_disk_that_hangs` in `crates/rows/tests/rows/faults.rs`.
