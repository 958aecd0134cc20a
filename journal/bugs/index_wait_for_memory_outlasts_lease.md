# A wait for memory at an index outlasted a lease

- **Found by** a model that tested the fix in [wait_for_memory_outlasts_lease.md](wait_for_memory_outlasts_lease.md).
- **Showed:** a write of 2,000 rows waited at its index's tablet until its 3 s lease had ended.
- **Cause:** each tablet looked only for explicit leases of its own.
- **Fix:** the gateway tells all tablets of a commit if its connection has any explicit lease.
- **Cost:** such a connection's large writes are not slowed before the memtables' hard limit, in any table.
- **Test:** `tests/faults/long/index_wait_for_memory_outlasts_lease.py`.
