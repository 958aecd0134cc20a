# Queries spent a container's CPU quota

- **Found by** a model that tested the system.
- **How it showed.** Under a limit of half a core, the kernel stopped the node in most periods, and renewals waited up to 50 ms.
- **Cause.** A quota ignores priorities.
- **Fix.** Long work keeps to a pace. See [CPU quotas](../cpu-quotas.md).
- **Test.** `tests/faults/long/queries_spend_the_cpu_quota.py`.
