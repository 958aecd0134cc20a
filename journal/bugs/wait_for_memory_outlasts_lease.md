# A wait for memory outlasted a lease

- **Found by** a model that tested the fixes to owners' memory.
- **Showed:** on a small budget, a write of 2,000 rows waited up to 7 s for room, and its 3 s lease ended meanwhile.
- **Cause:** large writes had begun to wait for the memtables, and a client cannot renew behind its own statement.
- **Fix:** a write under an explicit lease in that tablet does not wait. The memtables' hard limit still holds.
- **Its other tablets:** see [index_wait_for_memory_outlasts_lease.md](index_wait_for_memory_outlasts_lease.md).
- **Test:** `tests/faults/long/wait_for_memory_outlasts_lease.py`.
