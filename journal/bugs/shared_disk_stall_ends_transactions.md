# shared_disk_stall_ends_transactions

**Found by** a search for the cause of one `40001` in `test_generated_paths`, with no fault injected. That run's logs were lost, so that this was its cause is inferred.
The same statements lost no lease in 5,400 moves, in 1,100 splits, or in 5,900 blocks with rivals and pauses. In 40 minutes at loads of 40 to 400, a sleeping thread was never 250 ms late, while syncs took up to 0.6 s.

**How it showed.** If all disks stalled for about 2.5 s, as when they share a device, each tablet that was saving was taken from its owner, and its transactions failed.

**Cause.** Control took a stuck log for the fault of its owner's links, unless three owners of the group were stuck too. In a cluster with little work, only one or two are saving at any moment.

**Fix.** While a tablet is stuck, the leader asks its group's stores whether they have been waiting for their disks. Unless six have not, it allows the same 15 s as for many stuck owners.
The disks' own probes could not tell in time, since they run every 2 s.

**Cost.** Where three disks of one group hang in a larger cluster, a tablet leaves them only once they are set aside, after 5 s. Before `finalize`, nothing has changed.
