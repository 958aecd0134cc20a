# `COPY` spent a container's CPU quota

- **Found by** reading [CPU quotas](../cpu-quotas.md).
- **Showed.** Eight nodes had half a core and one `COPY` each. The kernel stopped them in 51% of periods in one run, and 85% in another. Renewals had a p99 of 132 and 146 ms.
- **Cause.** Sessions' worker threads never rested.
- **Fix.** A request that has computed there for 20 ms rests between its steps while the node is ahead of 85% of the quota. Queries rest from 80%, so they still give way to it.
  It leaves its thread free meanwhile, and a renewal never rests. The same two runs were then stopped in 2 and 3% of periods, with a p99 of 87 and 29 ms.
  The machine's load was 70 to 140 on 32 cores and the builds differed, so the counts say more than the times.
- **Cost.** Under a quota, a long statement is about a quarter slower. While other requests take over 85%, a node's long statements get one step in 20 ms between them.
- **Test.** `tests/faults/long/copy_spends_the_cpu_quota.py`.
