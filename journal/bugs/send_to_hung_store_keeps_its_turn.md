# send_to_hung_store_keeps_its_turn

**Found by** a model that read the code for transfers.

**Showed.** With one hung disk, eight owners took 120 s to move four shards each from a drained store.

**Cause.** The source's four turns stayed with sends to the hung store for a minute, though their owners had given up.

**Fix.** The source gives up too, once the target is down or stalled. The same moves take 16 to 26 s.

**Cost.** A target that is only very slow then fetches the shard itself.

**Test.** `sends_to_a_disk_that_hangs_hold_up_no_others` in `crates/rows/tests/rows/placement.rs`.
