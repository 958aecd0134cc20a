# waiters_reordered

**Found by** a model that tested the known bugs.

**How it showed.** After their owner died, waiters for one key were served in another order than they came.

**Cause.** The new owner placed each request by when it arrived there.

**Fix.** A request that is sent again says how long it has waited, and takes its place in line by that. The time of its first sending would not do, since gateways' clocks differ by more than the gaps between waiters.

**Cost.** One more field in each request between nodes.

**Test.** `tests/faults/long/waiters_reordered.py`. `waiters_keep_their_order_through_a_failover` runs the same path, but passes without the fix too.
