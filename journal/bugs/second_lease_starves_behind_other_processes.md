# A process with a second lease never got a busy row

- **Found by** a model that tested the day's fixes. No release had it.
- **Showed:** while a process held or awaited another lease, its acquire of a row with a line of over 125 ms failed with `55P03`, whatever its `wait`.
- **Cause:** to [leave connections for renewals](waiting_acquires_starve_holders_renewals.md), such a waiter took short turns, and joined the line at the back after each.
- **Fix:** in both libraries a waiter keeps its place, unless a renewal or release in its process is 0.25 s late. Then it cancels its statement, and does not queue until that is over.
  Longer turns would only have starved it behind a longer line. One patient waiter for each process would have starved a pool of one connection, and those who wait for other rows.
- **Cost:** a waiter looks for late holders every 50 ms, on another thread. Where waiters take all connections, they lose their places at each renewal, and other work gets a connection only then.
- **Test:** `tests/faults/fixed/second_lease_starves_behind_other_processes.py`, and `tests/clients/test_pools.py` for Java and for a pool of one.
