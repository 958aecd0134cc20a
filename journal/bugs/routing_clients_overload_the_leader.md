# Clients that route overloaded the leader

- **Found by** [the main job on 200 machines](../many-machines-again.md), where the leader sent 34 MB/s and renewals had a p99 of 692 ms.
- **Showed** on eight nodes with 41 tablets: the leader took in 1,320 bytes for each read of `leasegrid.tablets`, and sent as much on. That grows with the tablets.
- **Cause.** Each read had the leader ask every node for every tablet's report, whichever columns it wanted.
- **Fix.** A query that reads none of `bytes`, `requests_per_second` and `trouble` only confirms its node's map. Other reads, `status` and the console share inspections,
  which begin 2 ms apart for each node, and at most 400 ms. Each still begins after it was asked for. With 64 readers the leader now takes in about 20 bytes for a read of routes, and 130 for one of sizes.
- **What remains.** Each reader of sizes still gets all reports. 200 machines were not run again, so that this also cost their 263 epochs is still inferred.
- **Cost.** Frequent calls of `status` on a large cluster wait up to 400 ms. A subquery that runs apart, and wants reports where its query does not, reads the view a second time.
- **Test.** `tests/faults/fixed/routing_clients_overload_the_leader.py`.
