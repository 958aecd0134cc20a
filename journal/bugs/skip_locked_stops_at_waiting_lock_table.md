# SKIP LOCKED found no free row beside a waiting LOCK TABLE

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** a transaction that the lock waited for in one tablet got no row of another with `SKIP LOCKED`, and `55P03` from `NOWAIT` and `lease_acquire`.
- **Cause:** only the search for deadlocks let a request pass the lock's place. It sees none that does not queue, and an acquire waits under its own name.
- **Fix:** such a request says if its transaction has a lease in the table, and then goes ahead of whoever waits for all of the tablet.
- **Cost:** it also passes a waiting range that covers this tablet and not the whole table.
- **Test:** `tests/faults/fixed/skip_locked_stops_at_waiting_lock_table.py`.
