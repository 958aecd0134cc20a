# Each split and merge doubled a tablet's old manifests

- **Found by** the simulator, with seeds 967, 25754 and 27448 of 40,000 at `2e0bca88`.
- **Showed:** tablets split and merged again many times within seconds. The run never ended, and had taken 27 GB when we stopped it.
- **Cause:** a split gives each part all the manifests that snapshots may need. A merge made one for each of either part's, so eight rounds turned 4 into 769.
  The lists of moved shards and of lent memtables were joined in the same way.
- **Fix:** the parts' changes of one time are one change of the whole. Both lists drop their repeats.
- **Cost:** none.
- **Test:** `splitting_and_merging_again_keeps_no_more_manifests` in `crates/rows/tests/rows/space.rs`. Those seeds pass. It was not shown on real processes, where it needs many such rounds under one snapshot. The two lists have no test.
