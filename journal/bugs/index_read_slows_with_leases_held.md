# Reads by index slowed with the leases held

- **Found by** a model that tested the fix in [lost_lease_shows_row_that_fails_where.md](lost_lease_shows_row_that_fails_where.md).
- **Showed:** 54 ms a read with 50,000 row leases, against 4 ms with one.
- **Cause:** each check went through all leases, to find their tablets and the oldest in each.
- **Fix:** it looks up whether each tablet has any, and remembers the oldest, which later grants cannot displace. The owners check what they did.
- **Cost:** none. Explicit leases are still checked one by one, as each can end alone.
- **Test:** `tests/faults/long/index_read_slows_with_leases_held.py`.
